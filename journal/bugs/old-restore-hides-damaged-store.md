# A restore by 0.3.0 hid a damaged store from the recovery

**Status:** fixed.

**Found by** an independent tester, as a lead. A developer repeated it on real processes.

**How it showed.** After a backup and a completed payment, each node's store was renamed to `store-corrupt-1`, and 0.3.0 restored the backups. The nodes started on this release, and the ledger resumed without the payment. With this release's restore, the payment survived.

**Cause.** A restore by 0.2 or 0.3.0 moves the whole data directory into `before-restore-*`, including `store-corrupt-*`. `QuarantinedStores` looked only for `store` there.

**Fix.** It also lists `before-restore-*/store-corrupt-*`. A restore never moved another `before-restore-*`, so no store lies deeper.

**Cost.** Such a store now counts as any other. If it is unreadable, it [can make a recovery wait](old-damaged-store-stalls-recovery.md).

**Test.** `DamagedRowsTest.damagedStoreThatAnEarlierRestoreMovedStaysReadable` failed before the fix.
