# A restore of the chain and every node convicted an honest operator

**Status:** fixed.

**Found by** an independent tester of storage.

**How it showed.** The chain and 4 nodes were backed up, took a deposit and 50 payments, and were all restored in their directories. The operator was convicted of fraud and its ledger stalled (2 of 2 runs).
With a new epoch in place of the deposit, three ledgers stalled. Release 0.3.0 convicted nobody, and lost the payments.

**Cause.** Nodes recovered updates from replaced stores, but nobody recovered blocks from them. The chain signed a second branch without the deposit, against which the update that credited it was invalid.

**Fix.** A chain whose data may be outdated runs its recovery a second time, once the live stores have supplied all their blocks. It now names the hash of its last block (`parent`),
and each node reports and serves that block's descendants from its replaced stores (`QuarantinedBlocks`), also in its signed answers. A store that lacks the next block but has later ones makes the chain wait.
The chain's own replaced stores come last, because they may end with a block that no node received.

**Rejected.** Replaying replaced stores before asking the nodes. The runbook for a fork leaves the discarded branch in exactly those stores, so the chain would return to it.

**Tests.** In `ChainRecoveryTest`, `recoversBlocksThatOnlyItsReplacedStoreHolds` and `recoversBlocksThatOnlyTheReplacedStoreOfANodeHolds` failed before the fix.
`waitsWhileAReplacedStoreHoldsBlocksAboveAGap` covers the wait, and `branchOfTheLiveStoresOverridesALongerOneInReplacedStores` the order.
The tester's script keeps the balance and convicts nobody, also with the chain's replaced store deleted.

**Cost.** One more query per node at each start that waits for every participant: about 1 s more with a moved node, and 2 s more with a skipped node that times out. A plain restart is unchanged.
The wait at a gap ends with `skip-unreachable-nodes`.

**Remainders.** [A skipped node](skipped-node-holds-last-blocks.md), [a node of 0.3.0](old-node-hides-replaced-blocks.md), and [stores with both branches](replaced-stores-hold-both-branches.md).
