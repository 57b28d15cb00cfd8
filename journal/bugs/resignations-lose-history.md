# Resignations alone lose a ledger's history

**Status:** fixed.

**How it showed.** An independent tester of the operator tools found it; the script was lost. A new one paid 120,000 rows on a ledger, and let its operator and all 3 members
resign together. Each stopped its node once `operator status` listed no replica, as the manual says. The newcomers lacked the first 233 updates for good,
and `wallet history` timed out.

**Cause.** A handover waits for the newcomers' snapshots, not for their backfill. A node dropped a ledger from its status with the handover, while it held the last copy.
Only an operator's own resignation waited for the history, and only on that ledger's members of the moment.

**Fix.** A node lists a ledger that it has left, with the role `former`, until a majority of the current members says that it holds the history up to the current epoch.
One of them is honest, and does the same when it leaves. The node asks with `FetchHistory` at height 0, which an older peer ignores, and asks again after a restart.
The same script then kept the nodes running until the backfill had ended, and read the whole history.

**Rejected.** A handover that waits for the backfill would keep convicted, dead and unstaked members seated for hours, and does not cover an epoch that a freeze starts.

**Test.** `FormerReplicaTest.formerMembersListTheLedgerUntilAMajorityHoldsItsHistory`, `NodeServerTest.onlyTheAdminStatusListsAFormerReplica`.

**Cost.** A leaving operator runs its node for as long as the backfill takes. Nothing stops one that ignores its status.
