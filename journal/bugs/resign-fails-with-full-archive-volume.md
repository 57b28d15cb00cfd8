# `operator resign` failed if the archive's volume was full

**Status:** fixed. **Found by** a tester's script `resign-fails-with-full-archive-volume`: the command called the waiting node down.

**Cause.** The command measured only the data directory, and the node both.

**Fix.** Both use `DiskBudget.findFullestDirectory`. From the same tester's leads:

- A backup works while the node waits for space and holds its lock.
- The archive's volume has metrics, and raises TarnwellDiskNearlyFull.
- That volume is measured on another thread, so a hung mount does not stop the core thread there. A read of history from it still does.
- A replaced store adds to the margin only of the volume that holds its files.
- A restore on a new host omits an `archive_directory` that does not exist.

**Tests.** `FullDiskIT.archiveOnAnotherVolumeIsMonitoredBackedUpAndNeverTakenForLost`, `BackgroundSampleTest`, `BackupTest`.
