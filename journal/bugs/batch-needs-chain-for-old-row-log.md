# While the chain was down, a batch whose rows were paid some epochs ago timed out

**Status:** fixed.

**Found by** an independent tester of the clients' fixes.

**How it showed.** A payroll was paid, and its ledger changed its epoch three times. A new TypeScript client read its balance, the chain stopped, and the same rows under a new id timed out unsent.

**Cause.** A run verifies the first record of its row log, which needs the chain's record of that closed epoch. TypeScript fetched one closed epoch per route query. Java fetched 16, and none without a `routeDirectory`.

**Fix.** After a route query, both SDKs fetch all closed epochs that they lack, 16 at a time, in the background. That also serves old history pages and repeated ids.

**Why it is safe.** No rule of batches or of verification changes. The same signed, final records are only fetched earlier.

**Rejected without being built.** Skipping a record that cannot be verified would let one lying node hide a claim in force. Reading the log from its end still needs its last record.
A log per period would need claims in two logs at each boundary.

**Tests.** `ClientOutageTest.recurringBatchIsPaidWhileTheChainIsDownAfterManyHandovers`, and "one route query fetches every closed epoch" in `sdk-typescript/test/statements.test.ts`. Both failed before the fix.

**Cost.** One chain query and one cached record per closed epoch of each ledger that a client uses. As with the route itself, a client that loses the chain before those queries have ended lacks their answers.
