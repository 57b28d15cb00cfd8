# A longer live store hides a later branch in a node's replaced store

**Status:** open. Time ran out.

**Found by** a developer, from the code, while fixing [a related fork](bug-restored-backup-selects-discarded-branch.md). It was not run on separate processes.

**How it showed.** After the repair of a fork, only a node's replaced store holds the kept branch, and that node is restored to a greater height on the discarded one. A chain restored on an empty disk extends the discarded branch without a wait.

**Cause.** `QuarantinedBlocks` ignores the timestamp of a store that ends below the live store's height.

**Test.** `ChainRecoveryTest.longerLiveStoreDoesNotHideALaterBranchInAReplacedStore` is expected to fail.
