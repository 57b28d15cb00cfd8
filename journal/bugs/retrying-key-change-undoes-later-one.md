# A key change that was still retrying undid a later one

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** `addViewKey` lost its connection, a revocation completed, and the addition then went on and applied. An earlier recovery replaced the key of a later one in the same way.

**Cause.** The later change [used up the id](revoked-view-key-returns.md) of the earlier one, which then signed the next id.

**Fix.** In both SDKs, a change whose id another one has taken fails with a conflict. A revocation went on, which was [a bug](retrying-revocation-undoes-later-addition.md). A call that has not signed yet is concurrent with the other one, and may still apply after it. `view-key add` has a new key, so it signs only the first id, which any revocation uses up.

**Tests.** `WalletRepeatIT.retryingAdditionDoesNotUndoALaterRevocation`, and "an addViewKey that is still retrying" in `repeats.test.ts`, which failed before the fix.

**Cost.** A recovery that an abandoned one overtakes must be repeated.
