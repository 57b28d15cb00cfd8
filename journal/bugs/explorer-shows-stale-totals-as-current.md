# The explorer showed a cut-off operator's old totals as current

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** With the operator cut off from the other nodes, the ledger's panel kept update 21, "verified just now", while the leader was at update 90.

**Cause.** Every replica answers `GetHead`, so the SDK never left the operator, and the page dated a header by its arrival.

**Fix.** `getHead` takes a `minChainHeight`, and treats an older header as an invalid answer, which sends the call to the members. The panel asks for the chain's newest height. Its first header may be of any age, so that a stalled
ledger still shows its totals, and counts as one block interval older for each block that it lags.

**Test.** `web/test/explorer.test.ts`, "the totals stay current"; it failed before the fix.

**Cost.** A cut-off node's header still counts as current until the next block, and so for as long as the chain is down, which the page announces.
