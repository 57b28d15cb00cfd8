# With one member down, a restart of all other participants pauses the ledger for up to 3 blocks

**Status:** open. It is what remains of [this fix](restarts-beside-dead-member-leave-no-leader.md).

**Found by** an independent tester of the core's fixes. With 10 s blocks, a payment waits 26 to 29 s while the chain is down, and 18 s while it runs. With the member running it waits 3 s, and in a rolling restart under 2 s.

**Cause.** A restarted node cannot tell that its disk was not [rolled back](undetected-rollback.md), and the absent member may hold a proposal that the disk lacks. So nobody leads until a freeze starts a new epoch, or the chain has been silent for 3 blocks.

**Why it is open.** The restarted nodes see the same messages whether or not that proposal exists. Leading sooner could sign a second update at its height, which forfeits an honest node's stake.

**While the chain runs, the wait protects a member.** With one member absent, a commit needs the vote of every other member. A member that led before its rollback must therefore vote at the height of its lost proposal, whoever leads, and cannot know that update.
Resuming the old epoch convicts it, and the freeze that ends the wait prevents that. `UndetectedRollbackTest.memberIsNotConvictedAfterARestartOfAllParticipants` shows this case only: its chain is up.

**While the chain is down, that argument does not hold,** and this is the case of the bug's test. No new epoch can start, and the nodes lead in the old one after 3 blocks anyway, at the [same risk](undetected-member-rollback.md).
The wait helps only if the chain or the absent member returns within it. Nothing shows that 3 blocks are necessary.

| Tried | Outcome |
| --- | --- |
| Members never keep a proposal floor; only the operator does | Built. While the chain runs, it convicts an honest member that is safe today: `UndetectedRollbackTest.memberIsNotConvictedAfterARestartOfAllParticipants` fails with it |
| A floor only for a node that can have led since its disk's view | Reasoned only. That node's vote convicts it as its proposal would |
| Members drop the floor if the operator led, and they hold its whole log | Reasoned only. It is safe against one rolled-back disk but not two, and works only if the operator restarts before the members change the view |
| Sign the view, and convict only for two signatures in one view | Not built. It would fix both bugs, but changes every signature, and an operator could fork unpunished across a view change |

**Test.** `UndetectedRollbackTest.deadMemberAddsNoWaitToASimultaneousRestart` is expected to fail.

**Independent review.** Not accepted as a limit. During a chain outage the nodes lead after 3 blocks with no new information, so that wait is not shown to be necessary. A second review found that the argument above covers only a running chain, so this objection stands.
