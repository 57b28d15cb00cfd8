# A restored chain returned to the discarded branch of a fork

**Status:** fixed.

**Found by** a developer, as a limit of [the recovery from replaced stores](restore-with-chain-convicts-operator.md).

**How it showed.** On real processes, a fork was repaired, which left the discarded branch in a replaced store of one node. Then the whole network was restored to before the fork.
The chain received the discarded branch first, and extended it.

**Cause.** The chain followed the first node that answered, and a node offered its longest branch.

**Fix.** After a repair the kept branch has the latest timestamp. A node, and the chain among its own stores, prefer that branch.
Once its log has stopped growing, the chain asks every node again, and waits while any replaced store ends with a later block than the log.
At first it omitted this check if a node's live store held its newest block, which [was wrong](restored-backup-selects-discarded-branch.md).

**Rejected.** Comparing every node's page before applying it multiplies the download by the number of nodes. Ranking the nodes by a claimed timestamp does not order the blocks that moved nodes push.

**Cost.** One more query per node after blocks came from replaced stores. If the chain took the discarded branch, the administrator must remove that branch's stores and restore the chain again.

**Tests.** In `ChainRecoveryTest`: `nodeSuppliesTheLaterOfTwoReplacedBranchesAlthoughItIsShorter`, `waitsWhileAReplacedStoreOfANodeHoldsALaterBranch` and `waitsWhileItsOwnReplacedStoreHoldsALaterBranch`.
