# A node of 0.3.0 did not show the blocks in its replaced stores

**Status:** fixed.

**Found by** a developer, as a limit of [the recovery from replaced stores](restore-with-chain-convicts-operator.md).

**How it showed.** On real processes, four nodes of 0.3.0 were restored in their directories, and an upgraded chain on an empty disk. It signed a second branch.

**Cause.** Such a node ignores `parent`, so the chain took the height of its live store for that of all its stores.

**Fix.** Whenever the chain waits for every participant, it waits until that node is upgraded or skipped, and `/ready` says so.
In the same scenario the chain now waits, and recovers every block after the upgrade.

**Failed attempt.** Waiting only after an evident loss of blocks. A disk that is rolled back across a reboot, with no live store ahead of it, looks like a plain reboot, and that chain still forked.

**Cost.** An upgrade, a reboot or a restore of the chain beside a node of 0.3.0 takes a touch of the skip file. The documented order of the upgrade, nodes first, avoids that.

**Tests.** In `ChainRecoveryTest`: `outdatedChainWaitsForTheReplacedStoresOfALegacyNode` and `undetectedRollbackBesideARestoredLegacyNodeSignsNoSecondBlock`. Both scenarios forked before the fix.
