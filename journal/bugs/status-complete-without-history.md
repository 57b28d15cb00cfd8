# The status shows a complete history on a node that holds nothing

**Status:** fixed.

**How it showed.** An independent tester of the operator tools moved each node's store aside in turn, and deleted it once `operator status` showed every history as `complete`, as the manual says.
17 of 24 nodes showed that before they had a snapshot. In 2 runs the first updates were then gone from every disk.

**Cause.** `complete` meant that the log has no gap, and an empty or short log has none. A node that still read the chain listed no replica and no problem,
and a new store did not list the ledgers that the node had left.

**Fix.** The reported `backfill_height` is positive until the log reaches the start of the current epoch. A newcomer must also reach the newest certificate,
and a node that lost its state must hold what its peers hold, by the rule under which it may report in a freeze.
A start reads the heights in every `store-corrupt-*`, and lists a ledger that the node has left as `former` until a majority of its members holds the history.
`operator status` exits 1 while the node reads the chain, while it cannot sign in a seat, and while it lacks history beside such a store.
`/ready` is 503 until the operator of a ledger has returned from a loss of its state.

**Rejected.** Exit code 1 for every backfill: a newcomer's is routine, and can take hours.

**Not covered.** A current replica was compared only with its peers, until [a later fix](status-overlooks-last-copy.md).

**Test.** `ReplicaStatusTest.historyIsMissingUntilALostStateHasBeenCopied`, `OperatorStatusIT.statusFailsWhileAQuarantinedStoreMayHoldTheLastCopy`,
`NodeServerTest.lostStateIsAProblemAndFailsReadiness`, `StatusCommandTest`.

**Cost.** After a restore, `/ready` and exit code 0 come a few blocks later. Each start opens the stores that were moved aside, for a minute.
