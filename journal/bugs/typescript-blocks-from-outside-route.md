# The TypeScript SDK asked operators outside a route for blocks

**Status:** fixed.

**Found by** a reader of the code, as a lead. A developer reproduced it against a mock network only.

**How it showed.** While the chain was down, the client contacted the URL of an operator that had no seat on the ledger.

**Cause.** A relayed block adds every changed operator record to the cached route, and the next node to ask was taken from all of them.

**Fix.** Calls and block queries share `listParticipants`, which returns only the nodes of the open epochs.

**Test.** `sdk-typescript/test/chain-outage.test.ts`, "only the route's participants"; it failed before the fix.

**Cost.** None.
