# An intact replaced store of 0.1.0 or 0.2 stopped the upgraded chain

**Status:** fixed.

**Found by** an independent tester of the operator's tools.

**How it showed.** One node had been restored under 0.2, and kept its `before-restore-*`. After the upgrade the chain signed no block, because that node reported later blocks and supplied none.

**Cause.** A replaced store was opened with the column families of format 3. So one of format 1 or 2 counted as unreadable, and as hiding blocks and updates.

**Fix.** `Database` reads those formats in place. Such a store is unreadable only if it does not open, a row is damaged, or its log ends before its `SYNCED` file.

**Failed attempts.** None.

**Cost.** None. Those formats count no batches and did not sync that file, so some damage in such a store goes undetected, as it did in those releases.

**Test.** `QuarantinedStoreTest.readsAStoreOfAnEarlierFormat` and `reportsALostRecordOfAnEarlierFormat`. The tester's script passes with a restored node and with a restored chain.
