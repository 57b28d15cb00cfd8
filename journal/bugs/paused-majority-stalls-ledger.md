# Members whose disks filled together stalled their ledger for good

**Status:** fixed. **Found by** a tester's script `paused-majority-stalls-ledger`.

**Cause.** A paused member resumed only in a frozen epoch, but a freeze, an accusation and a handover each need a majority. The status also omitted paused replicas, so `resign` let their nodes stop.

**Fix.** A paused member follows the certified height that a majority of heartbeats shows. After 6 blocks without progress it resumes, and accuses itself of absence, which the other members join.
It proves no presence, so the chain redraws its seat, and it votes until the handover. That gives no member a redraw that stopping would not. The status lists paused replicas.
Counting heartbeats alone was rejected: members that send them and do nothing else would keep an honest one paused.

**Cost.** Such a ledger stalls for about 7 blocks, and then writes into the members' reserve. At `disk_full` a member runs only while the chain can replace it.

**Test.** `DiskLevelTest.membersWhoseDisksFillTogetherAreReplaced`.
