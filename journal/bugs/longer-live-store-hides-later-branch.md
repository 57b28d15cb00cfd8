# A longer live store hid a later branch in a node's replaced store

**Status:** fixed.

**Found by** a developer, from the code, while fixing [a related fork](restored-backup-selects-discarded-branch.md). It was not run on separate processes.

**How it showed.** After the repair of a fork, only a node's replaced store holds the kept branch, and that node is restored to a greater height on the discarded one. A chain restored on an empty disk extends the discarded branch without a wait.

**Cause.** `QuarantinedBlocks` ignored the timestamp of a store that ends below the live store's height.

**Fix.** The node reports such a branch too, so the chain waits.

**Cost.** That of the related fix.

**Test.** `ChainRecoveryTest.longerLiveStoreDoesNotHideALaterBranchInAReplacedStore` failed before the fix.
