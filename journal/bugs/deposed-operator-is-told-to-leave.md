# `operator status` told a deposed operator only how to leave

**Status:** fixed.

**Found by** an independent tester, as a lead. A developer repeated it on real processes.

**How it showed.** One of 6 operators with quorums of 5 was down until its ledger passed on, and then redeemed its stake. Its status exited with 1, because "the node can leave only after another operator joins". It had never resigned.

**Cause.** The message appears for any operator without a stake whose seats [nobody can take](resignation-never-ends-in-smallest-network.md). The chain does not record whether it wants to leave.

**Fix.** The message also says that the operator has no stake, and stays by `operator join`. After that command the status exited with 0. Until then it still exits with 1, because the operator must decide.

**Cost.** None.

**Test.** `OperatorStatusIT.resignationNamesTheSeatsThatNoOperatorCanTake` checks the message, after a resignation.
