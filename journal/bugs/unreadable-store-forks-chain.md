# An unreadable store counted as empty, and the chain forked

**Status:** fixed.

**Found by** an independent tester of the core.

**How it showed.** The chain and three nodes restored backups on empty disks, and one bit of the fourth node's `CURRENT` was inverted. The chain signed a second branch at once.
After the repair of that bit, the honest operator was convicted.

**Cause.** `QuarantinedBlocks` took an unreadable tip for height 0, as [ledgers once did](unreadable-store-voids-payments.md).
The conviction followed from the fork: an update names a block by its height, and the second branch lacked the deposit that it credited.

**Fix.** A node with such a store reports one more block than the chain holds, until it has reached the chain's tip. The chain also waits for an unreadable store of its own, [without exception](own-unreadable-store-is-ignored.md).

**Cost.** If the chain's host reboots, and a node with an unreadable store from an earlier recovery restarts meanwhile, the chain waits until that store is moved away or the node is skipped.

**Tests.** In `ChainRecoveryTest`, `waitsForTheRepairOfANodesUnreadableStore` and `waitsForItsOwnUnreadableStoreWhileEveryNodeIsBehind` failed before the fix. `unreadableStoreOfANodeThatHasFollowedTheChainCausesNoWait` bounds the wait.
