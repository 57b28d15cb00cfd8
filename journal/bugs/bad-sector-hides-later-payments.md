# One zeroed sector per node voided every later payment

**Status:** fixed.

**Found by** an independent tester of the storage fixes.

**How it showed.** Each of four nodes had another 4 KiB sector of its write-ahead log zeroed. The ledger resumed with a balance of 39,000 instead of 100,000, and `operator status` exited with 0.

**Cause.** `LogReader` stopped at a damaged record length, also in a store that was moved aside. The last `LOG_STATE` before the damage then counted as that store's head.

**Fix.** While synced records are missing, the reader searches for the next record with a valid checksum, and tries each sequence number that the gap allows.
If it finds none, the head is unknown and the ledger [waits](unreadable-store-voids-payments.md). It also waits after damage to the file's header, or a read error in the file.

**Failed attempts.** None.

**Cost.** The search blocks the node whenever it opens that store. It gives up after it has checksummed 1 GiB for one gap.

**Test.** `QuarantinedStoreTest.readsTheRecordsAfterZeroedSectors`. The tester's script ends with 100,000.
