# The repair of a chain fork left a ledger without any state

**Status:** fixed.

**Found by** an independent tester of the fixes for chain forks.

**How it showed.** Every participant of a ledger renamed its store, as the runbook says. The ledger had taken a snapshot after its first update that depends on the discarded branch. The nodes copied nothing, and after step 5 no live store held even the balances from before the fork.

**Cause.** A store has one snapshot, and [`TruncatedStore`](fork-runbook-creates-money.md) hides it if it is above the log's visible end. A ledger of the genesis cannot start from an empty state, so its replicas fetched no update.

**Fix.** At its start, a node whose live log of such a ledger is empty imports the genesis updates from the replaced store, if the last is the one that the chain records (`Archive.recoverGenesis`). The replica then executes the visible updates.

**Failed attempts.** None.

**Cost.** The replicas execute the ledger's whole history.

**Limit.** One replaced store must hold the history from the first update, as it does once `operator status` has shown it as complete.

**Test.** `ForkRunbookIT.ledgerWithASnapshotOnTheDiscardedBranchResumes`.
