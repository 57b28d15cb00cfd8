# A node of 0.3.0 does not show the blocks in its replaced stores

**Status:** open for a rollback that the chain cannot detect. It is fixed for every other start.

**Found by** a developer, as a limit of [the recovery from replaced stores](bug-restore-with-chain-convicts-operator.md).

**How it showed.** On real processes, four nodes of 0.3.0 were restored in their directories, and an upgraded chain on an empty disk. It signed a second branch.

**Cause.** Such a node ignores `parent`, so the chain took the height of its live store for that of all its stores.

**Fix.** A chain that is empty, was restored, contradicts its tip marker or has recovered a block waits until that node is upgraded or skipped, and `/ready` says so.
The tip marker keeps this fact across a restart. In the same scenario the chain now waits, and recovers every block after the upgrade.

**Cost.** Restoring an upgraded chain beside nodes of 0.3.0 takes a touch of the skip file. The documented order of the upgrade, nodes first, avoids that.

**What remains.** A chain whose disk is rolled back across a reboot, with no live store ahead of it, sees only a reboot. No route of 0.3.0 reveals a replaced store.
Waiting at every such start would close this, but would stop each chain that is upgraded or rebooted beside one old node, until a skip that has the same risk.

**Tests.** In `ChainRecoveryTest`, `outdatedChainWaitsForTheReplacedStoresOfALegacyNode` covers the fix. `undetectedRollbackBesideARestoredLegacyNodeSignsNoSecondBlock` is expected to fail.
