# A node that had lost results paid their ids again

**Status:** fixed

**Found by** an independent tester of storage.

**How it showed.** A leader without one RocksDB log file took 6 of 8 completed ids for unused, and paid them again.

**Cause.** The loss went unnoticed (bug-missing-rocksdb-log.md), and the ledger's state forgets an id after 63 blocks.

**Fix.** The store reports the loss, so that node no longer leads with a gap. See also bug-j5-repeated-id.md.

**Test.** `StoreDamageTest.detectsEveryLossOfRows` failed before the fix. The tester's script now shows `store_corrupt`, and 0 of 8 ids paid twice.

**Cost.** None of its own.
