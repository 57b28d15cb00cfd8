# The chain ignored a restored node of 0.3.0

**Status:** fixed.

**Found by** an independent tester of the chain's recovery.

**How it showed.** An upgraded chain fetched no block from four restored nodes of 0.3.0, and forked after the documented touch of the skip file. Beside one such node, a chain with an intact store kept asking to start that running node.

**Cause.** Such a node reports `operator=-1` until the chain answers, so the chain's check of `/v1/status` took it for another process.

**Fix.** That check was deleted with [another fix](old-node-answers-for-another.md). The chain downloads the node's blocks, and `/ready` names its release and advises the upgrade.

**Cost.** The chain still [waits for every node of 0.3.0](old-node-hides-replaced-blocks.md), restored or not, until it is upgraded or skipped.

**Test.** `ChainRecoveryTest.restoredLegacyNodeSuppliesItsBlocksAndIsReportedAsLegacy`, written after the fix.
