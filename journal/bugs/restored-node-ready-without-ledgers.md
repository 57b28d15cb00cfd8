# A restored node is ready before it runs any ledger

**Status:** fixed.

**How it showed.** An independent tester of the operator tools started a restored node while the chain was down. `/ready` answered 200, and every call 503.

**Cause.** Readiness needed any block, which a backup has, and then checked the replicas. A restored node has none until it has read the chain's tip.

**Fix.** The node's status says that it is reading the chain, and `/ready` is 503 until then.

**Test.** `FormerReplicaTest.restoredNodeReportsThatItReadsTheChain`, `NodeServerTest.nodeThatReadsTheChainIsNotReady`.

**Cost.** None.
