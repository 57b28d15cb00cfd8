# An interrupted backup left its files

**Status:** fixed

**Found by** an independent tester of field faults.

**How it showed.** Each SIGTERM left a checkpoint, which keeps old table files on the disk, and a partial archive.

**Cause.** Only `finally` blocks deleted them, and a signal skips those.

**Fix.** `TemporaryFiles` deletes them on SIGTERM. They are locked while in use, so the next backup deletes those of a SIGKILL.

**Test.** `BackupIntegrityTest.deletesOnlyTheLeftoversOfKilledBackups` failed before the fix. The tester's script, which sends SIGTERM, passes.

**Cost.** None.
