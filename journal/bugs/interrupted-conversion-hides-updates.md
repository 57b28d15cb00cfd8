# A replaced store whose conversion was interrupted looked intact and empty

**Status:** fixed.

**Found by** an independent tester of the fixes, on real processes.

**How it showed.** Every node of a 0.2 network was killed during its first start with this release, and restored from a backup. The ledgers resumed without a completed payment, and `operator status` called its only copy unneeded.

**Cause.** A conversion marks the store as format 3 before it moves the rows. The reader of replaced stores looked for updates only in their new place, and found no sign of damage.

**Fix.** A replaced store that still has the old column family counts as unreadable, so a recovery waits. Reading both places was not built: it is a third layout for every read and scan.

**Cost.** [That wait](half-converted-store-stalls-recovery.md). In the tester's script the chain now waits, and no payment is voided.
With the restored stores renamed to `store-corrupt-1` and the replaced ones back as `data/store`, the conversions resumed and the payment was there (one run).

**Test.** `QuarantinedStoreTest.storeWhoseConversionWasInterruptedCountsAsIncompleteUntilItIsResumed` failed before the fix.

**Later.** The reader [now knows both layouts](half-converted-store-stalls-recovery.md), which replaced this rule and its test.
