# A restored chain forked beside a running operator that had joined after the backup

**Status:** fixed.

**Found by** an independent tester of the chain's recovery, on real processes.

**How it showed.** The chain and its four nodes were restored on empty disks. A fifth operator, which had joined later, ran throughout and held every block. The chain signed a second branch, without that operator's ledger.

**Cause.** The chain refused the answer of a key that its log did not name, together with the block in it. It also signed as soon as the known nodes had answered.

**Fix.** It takes its own next block from any sender. Unless its log is known to be current, it waits until 5 s have passed without one.

**Test.** `ChainRecoveryTest.nodeThatTheRestoredLogDoesNotNameSuppliesTheLostBlocks`, which failed before the fix.

**Cost.** 5 s after each reboot or restore of the chain. During the recovery, anyone can make it decode 16 MiB per request.
