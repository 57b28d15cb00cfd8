# A backup omitted the opening balances

**Status:** fixed

**Found by** a review of the code, and shown by an independent tester of the operator's tools.

**How it showed.** A backup of 0.3.0 from before a node's first start held no genesis file. One of a node without a store succeeded too.

**Cause.** The backup took only the store, and accepted its absence.

**Fix.** It holds the genesis files, which a restored node imports. With neither those nor a store it fails.

**Test.** `BackupIntegrityTest.restoresProcessesThatHaveNeverStarted` and `refusesToBackUpALostStore` failed before the fix.

**Cost.** A chain from `genesis` cannot be backed up before its first start, because it looks like one without its disk.
