# A repeated recovery reinstalled a key that had been replaced

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** A wallet was recovered to A, which leaked and was rotated to B. A repeat of the first call completed, and A paid again.

**Cause.** Both SDKs looked for earlier use only if the key was the current one. Only the command line searched the history.

**Fix.** Both refuse a key that the history shows as replaced. A wallet whose signing key is still that of its address skipped the search, which was [a bug](recovery-reinstalls-stolen-key.md).

**Tests.** `WalletRepeatIT.repeatedRecoveryDoesNotReinstallAReplacedKey`, and "a repeated recovery" in `repeats.test.ts`, which failed before the fix.

**Cost.** Later rotations read the whole history. A wallet cannot return to an earlier key.
