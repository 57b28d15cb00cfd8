# A replica just below a permanent gap never caught up

**Status:** fixed. **Found by** a tester, on real processes.

**How it showed.** One update was damaged in all four stores, and one node was restored from a backup taken 8 updates before it. Its peers served from a snapshot, while it stayed in `syncing` for the 60 s observed. Nothing was lost.

**Cause.** The peers sent the updates below the gap, which no certificate proves. Only an empty answer counted towards the download of a snapshot.

**Fix.** An answer without proven updates counts as an empty one.

**Test.** `QuarantinedStoreRecoveryTest.replicaJustBelowAPermanentGapInstallsASnapshot`.
