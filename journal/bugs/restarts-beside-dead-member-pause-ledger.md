# With one member down, a restart of all other participants pauses the ledger for up to 3 blocks

**Status:** open. It is what remains of [this fix](restarts-beside-dead-member-leave-no-leader.md).

**Found by** an independent tester of the core's fixes. With 10 s blocks, a payment waits 26 to 29 s while the chain is down, and 18 s while it runs. With the member running it waits 3 s, and in a rolling restart under 2 s.

**Cause.** A restarted node cannot tell that its disk was not [rolled back](undetected-rollback.md), and the absent member may hold a proposal that the disk lacks. So nobody leads until a freeze starts a new epoch, or the chain has been silent for 3 blocks.

**Why it is open.** The restarted nodes see the same messages whether or not that proposal exists. Leading sooner could sign a second update at its height, which forfeits an honest node's stake. No fix was attempted.

**Test.** `UndetectedRollbackTest.deadMemberAddsNoWaitToASimultaneousRestart` is expected to fail.

**Independent review.** Not accepted as a limit. During a chain outage the nodes lead after 3 blocks with no new information, so that wait is not shown to be necessary.
