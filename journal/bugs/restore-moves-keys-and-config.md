# A restore moved the keys into a directory that it said to delete

**Status:** fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** With `"data_directory": "."`, the keys and the configuration ended up in `before-restore-*`, and the node could not start.

**Cause.** The restore moved every entry of the data directory.

**Fix.** It moves only `store`, and overwrites no key.

**Test.** `BackupIntegrityTest.restoreMovesOnlyTheStoreOutOfASharedDirectory` and `restoreOverwritesNoOtherKey` failed before the fix. The tester's script passes.

**Cost.** None.
