# A lost RocksDB log file went unnoticed

**Status:** fixed

**Found by** an independent tester of storage.

**How it showed.** After the older of two `*.log` files was deleted or emptied, a node failed at every start, or led without synced data.

**Cause.** The two column families flush independently, so an older log can hold the only copy of one family's rows. The store compared only its last sequence number, which the newer log supplied.

**Fix.** Each batch leaves a counter row in both families (`BatchCounter`). A gap or a difference is corruption, and the node recovers from its peers.

**Test.** `StoreDamageTest.detectsEveryLossOfRows` deletes, truncates and alters each file. Before the fix a store opened with 270 of 450 rows. The tester's script passes.

**Cost.** Two puts and two deletes per flushed batch. A gap that an earlier release left is not detected.
