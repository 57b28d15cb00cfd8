# A rotation that timed out exited with 1

**Status:** fixed.

**Found by** an independent tester of the clients, as a lead. A developer reproduced it on a real cluster.

**How it showed.** `recover` and `rotate-key` exited with 1 if a read before the change timed out, although the request of an earlier run could still apply.

**Cause.** Only the timeout of the change itself was reported as `unknown`.

**Fix.** Every timeout is.

**Tests.** `WalletRepeatIT.rotationThatTimesOutIsUnknown`; it failed before the fix.

**Cost.** None.
