# One bit of the manifest made a start hang

**Status:** fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** With a record's type changed from 1 to 5, the node and `operator backup` each spun for ever, without an error.

**Cause.** The call that opens RocksDB does not return. Type 5 belongs to recycled logs; the loop itself was not traced.

**Fix.** The store walks the manifest's record headers first, and reports a type above 4 as corruption. RocksDB still checks the checksums.

**Test.** `StoreDamageTest.detectsAnInvertedBitInTheTypeOfARecord` inverts each bit of the type, in the manifest and the logs. It timed out before the fix. The tester's script passes.

**Cost.** The manifest is read once more at each start.
