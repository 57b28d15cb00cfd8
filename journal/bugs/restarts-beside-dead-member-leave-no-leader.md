# With the chain and one member down, a restart of the other participants stops the ledger

**Status:** fixed. The ledger resumes after about 3 blocks.

**Found by** an independent tester of the core's fixes. With quorums of 5, no payment completed in 90 s. Before the [fix for rolled-back disks](undetected-rollback.md), the longest took 5.3 s.

**Cause.** Until every member has answered, that fix lets a restarted node lead only once its log is 12 updates longer. All had restarted, so no update came, and a freeze needs the chain.

**Fix.** A member drops that rule once no block has arrived for the absence timeout. The operator keeps it. Nothing changes while the chain runs.

**Cost.** The tester's case [still pauses](restarts-beside-dead-member-pause-ledger.md) for 29 s, which exceeds the 15 s that its script allows. During a chain outage, a [member on a rolled-back disk](undetected-member-rollback.md) can convict itself
by a proposal, as it already could by a vote. Undoing the earlier fix would remove the pause, but an operator could again forfeit its stake.

**Tests.** `UndetectedRollbackTest.simultaneousRestartWithADeadMemberNeedsNoChain` and `operatorIsNotConvictedAfterARestartOfAllParticipantsWithoutTheChain`.
