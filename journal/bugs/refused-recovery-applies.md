# Java reports a recovery as refused, but it applies

**Status:** fixed.

**Found by** an independent tester of the key fixes, on real processes. No release had it.

**How it showed.** Java threw `UNAUTHORIZED` or "no key was revoked" for a recovery to a replaced key, and that call installed the key. It took a rolling upgrade, or nodes that had rebuilt their indexes.

**Cause.** The [check of delayed recoveries](delayed-recovery-reinstalls-rotated-key.md) answered with a final code from the node's own index. A member without the index entry forwards the recovery, and the nodes that refused it then commit it.

**Fix.** The node answers `UNAVAILABLE`, which clients of 0.3.0 retry too, and `EXPIRED` after the expiry. So the caller gets the saved outcome, a proved expiry, or `UNKNOWN`. TypeScript's special case is deleted.

**Failed attempts.** None. A lookup in the client after the refusal was not built, because released clients would still report the refusal.

**Cost.** A recovery that every node refuses waits for its expiry or the call's timeout.

**Test.** `CallScenariosTest.recoveryToAReplacedKeyIsRefusedFinallyOnlyAfterItsExpiry`.
