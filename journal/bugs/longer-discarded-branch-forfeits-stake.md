# After the repair of a chain fork, a running operator forfeited its ledger and stake

**Status:** fixed.

**Found by** an independent tester of the fixes for chain forks.

**How it showed.** The discarded branch was 100 blocks longer than the kept one. After the runbook, its node followed the chain but ran no ledger for those blocks. It lost its seats, its ledger and its stake. With a difference of 3 blocks it kept them.

**Cause.** A regression of [another fix](fork-runbook-creates-money.md). `DiscardedBranches.canCompareStores` required a chain as high as every replaced store. Until then the node sent no heartbeat and no redemption.

**Fix.** The node waits only while a replaced store extends its own tip, which the next block ends or confirms. Otherwise it starts, hides the store's updates that name a block above its tip, and logs `branch_undecided`.
Those logs' ends count as unknown, so a ledger goes on if intact members rule out their commit, and waits otherwise. At the store's height the node compares again, and shows the updates for which the branches do not differ. Only then does it log `discarded_branch`.

**Rejected.** Redeeming during the wait saves the stake, but not the ledger or the seats. Hiding those updates for good, as a first attempt did, loses payments that are valid on both branches.

That attempt's unexplained error came from the test. Its replaced store was that of a second simulation, in which the same keys had certified other updates at the live heights, so the node's first heartbeats broke `NoConflictingCertificates`. The test now takes only that simulation's blocks.

**Cost.** A ledger that committed above the kept tip still waits for the chain to reach that height, because no node can execute those updates earlier. The second comparison reads the data directory as a restart does, so a store that was moved away by then no longer counts.

**Tests.** `LongerReplacedStoreTest.longerDiscardedBranchDoesNotDelayTheNode` and `longerDiscardedBranchCostsNoLedgerSeatOrStake`. `ForkRunbookIT.paymentOnALongerDiscardedBranchSurvives` checks the second comparison on real processes. The case with 100 blocks was rerun there: the stake was forfeited before the fix, and stake and ledger were kept in the runs with it. Those runs, on an overloaded machine, redrew seats, in the traced one also of other nodes; the simulator redraws none.
