# A skip file skipped running nodes that had moved, and the chain forked

**Status:** fixed.

**Found by** an independent tester of the fixes.

**How it showed.** Three nodes moved after the chain's backup. The chain was restored with a skip file for a fourth, and signed a second branch at once, without a completed withdrawal.

**Cause.** The backup's addresses refused the connection within milliseconds, before any node had [answered by itself](chain-waits-for-moved-node.md).

**Fix.** A file from before the start skips a node only after 5 s. The file that `cluster up` writes for a new network is exempt, since no node holds a block.

**Test.** `ChainRecoveryTest.movedNodeSuppliesTheBlocksThatNoOtherHolds` failed with the skip file before the fix.

**Cost.** Such a start takes 5 s. As documented, the file still [skips](skipped-node-holds-last-blocks.md) a moved node that does not answer in that time, such as one of 0.3.0.
Ignoring every earlier file would close that, and break the procedure of 0.3.0, which creates the file and then restarts the chain.
