# After the repair of a chain fork, a running operator can forfeit its ledger and stake

**Status:** open.

**Found by** an independent tester of the fixes for chain forks.

**How it shows.** The discarded branch was 100 blocks longer than the kept one. After the runbook, its node followed the chain but ran no ledger for those blocks. It lost its seats, its ledger and its stake. With a difference of 3 blocks it kept them.

**Cause.** A regression of [another fix](bug-fork-runbook-creates-money.md). `DiscardedBranches.canCompareStores` requires a chain as high as every replaced store. Until then the node sends no heartbeat and no redemption.

**What was tried.** A patch ends the wait once the replaced store holds another block at the live tip's height, and treats updates above that height as conflicting. With it `ForkRunbookIT` passed, but the first test below ended in an error. Time ran out before a diagnosis, so the patch is not included.
It would also hide payments that the wait preserves: those above the live tip in a ledger for which the branches do not differ.

**Test.** `LongerReplacedStoreTest.longerDiscardedBranchDoesNotDelayTheNode` shows the wait, and is expected to fail. `longerStoreOfTheSameBranchIsNotTruncated` checks that a node on the same branch truncates nothing.
