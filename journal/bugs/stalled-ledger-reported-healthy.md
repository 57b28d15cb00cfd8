# A stalled ledger is reported as healthy

**Status:** fixed.

**How it showed.** An independent tester of the operator tools killed one member of 3 and wiped another. The ledger waited, as designed, but the newcomer of the pending epoch showed `serving`,
and `operator status` exited 0 on the node that needed `lost_operators`. Once, a recovering ledger showed `degraded` while most members could not vote, and stalled again when that setting was removed.

**Cause.** A newcomer judged the ledger by the pending epoch, which neither freezes nor times commits. The command named a stall only to the ledger's operator.
A new epoch, or a restarted node, counted as committing until its first commit was overdue. A member without state counted itself as voting.

**Fix.** A newcomer reports a stall if the chain shows the current epoch as frozen, or no new certificate has arrived for 7 ticks.
Any other participant reports one if too few members can vote and it has no recent certificate of its epoch. `operator status` names a stall in every role.

**Not covered.** A newcomer sees no votes of the current epoch, so while that commits, its `serving` or `degraded` describes the pending quorum.

**Test.** `ReplicaStatusTest.newcomerReportsAStallOfTheCurrentEpoch` and `restartedNodeReportsAStallWhileTooFewMembersCanVote`, `LostOperatorIT`.
`resignationShowsNoStall` guards against false alarms.

**Cost.** A member's `operator status` also exits 1 during a freeze that ends by itself. A successor's `/ready` is 503 while the ledger that it takes over is stalled.
