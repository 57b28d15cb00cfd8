# A repeated `recover` deleted the wallet's signing key

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** The first run's delayed request installed the key while the second run's request expired. The second run reported `expired` and deleted the file.

**Cause.** The command deleted `--output` after any final failure, and the SDK took the fate of its own request for that of the change.

**Fix.** `rotate-key` never deletes `--output`; it checks for a foreign recovery key before it writes the file. After a failed or unauthorized request, `KeyChanger` reads the keys again. Repeats of a recovery also share one id now ([bug-revoked-view-key-returns.md](revoked-view-key-returns.md)).

**Test.** `WalletRepeatIT`: `failedRotationKeepsTheFileOfAnEarlierRun` and `rotationCompletesIfADelayedRequestInstalledItsKey`. Both failed before the fix.

**Cost.** A failed rotation leaves its file, which the repeat uses.
