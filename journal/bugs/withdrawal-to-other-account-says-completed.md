# A withdrawal to a named account completed although another one was paid

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** After a recovery, a repeat of an id that named the new key's account exited with 0. The money was in the stolen key's account.

**Cause.** The Java SDK took the signing key's account for [the default](withdrawal-repeat-after-rotation.md), also if the caller named it.

**Fix.** Only `withdrawFunds(id, amount)`, and the command without an account, accept a former key's account.

**Tests.** `WalletRepeatIT.withdrawalAndDepositRepeatAfterARotation`.

**Cost.** None.
