# A resigning node reports serving ledgers as stalled

**Status:** fixed.

**How it showed.** An independent tester of the operator tools polled a node during its resignation. It showed `stalled` and failed `/ready` for seconds, while the ledgers served.

**Cause.** A participant that leaves gets no commit after the handover, but kept timing commits until a block recorded it.

**Fix.** From the handover's certificate on, the replica has the role `former` and no health. That alone would make the chain's overview show a stall when most members leave at once,
so the overview then asks the pending epoch's members.

**Test.** `FormerReplicaTest.nodeThatHandedOverReportsNoStallWhileTheChainIsDown`, `NodeMonitorTest.asksThePendingEpochOnlyAfterItsHandover`.

**Cost.** In `/admin/v1/status`, `health` is absent for that role.
