# An honest operator on an old disk is convicted if no answering peer knows what it proposed

**Status:** fixed for proposals. [A member's votes](undetected-member-rollback.md) can still convict it.

**Found by** a review of the [simulator's exemptions](../checker-exemptions.md). The fault model calls such a node Byzantine, so no check saw it.

**How it showed.** The operator's proposal reaches only member 5. All six nodes are killed, and the operator's disk is rolled back, as by a snapshot of its machine. It restarts, hears from the other four members,
and proposes another update at that height. When member 5 starts, the two signatures convict the operator, which forfeits its stake. Real processes showed it in 2 of 2 runs, and in neither of 2 with the fix.

**Cause.** A vote threshold of answers reveals every committed update, but not a proposal that only the missing member holds.

**Fix.** A leader has at most 12 uncommitted updates, so a lost proposal is at most 12 above the answering members' heads. Until every member has answered, a restarted node proposes only above that height.
Others lead meanwhile, and it votes as before. During start-up, members wait for an operator that cannot lead yet, so a late member changes no leader.

| simulator, with one member of 5 dead | before | chosen | no signature at all until every member answers |
| --- | --- | --- | --- |
| The operator restarts | 0.16 s | 0.16 s | 0.16 s |
| Another member restarts | 2.2 s | 2.2 s | 15 s, and a freeze |
| The same while the chain is down | 2.2 s | 2.2 s | until the chain returns |
| All others restart | 2.0 s | 35 s, and a freeze | 35 s, and a freeze |
| The same while the chain is down | 3.6 s | [about 3 blocks](restarts-beside-dead-member-leave-no-leader.md) | not run |

**Cost.** The last two rows. A network's first start also waits for each ledger's last member, or for that freeze.

**Tests.** `ExemptedCasesTest.operatorOnAnUndetectedOldDiskIsNotConvicted`, `UndetectedRollbackTest`.
