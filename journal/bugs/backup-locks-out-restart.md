# The backup of a stopped node kept it from starting

**Status:** fixed.

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** A backup began between a node's crash and its restart, and lasted over 60 blocks. Every start exited with 1, because the data directory was in use. The ledger was vacated and the stake forfeited, while the backup exited with 0.

**Cause.** The backup held the directory's lock, and during its verification the store's, to keep the files still. `chain backup` shares the code.

**Fix.** The backup holds the lock only while it lists the identity, size and modification time of each file. It compares them again before it names the archive, and after any error, because a changing store can look damaged. A store that is opened read-only for verification is no longer locked.

**Cost.** Such a backup fails, and must be repeated. A start during the listing is still refused, and needs its supervisor's next attempt.

**Tests.** `BackupTest.nodeThatStartsDuringTheBackupOfItsStoppedStoreCancelsTheBackup` and `StorageEngineTest.readOnlyDatabaseDoesNotExcludeAProcess` failed before the fix.
