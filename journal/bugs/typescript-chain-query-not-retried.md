# TypeScript calls failed after one failed query of the chain

**Status:** fixed.

**Found by** an independent tester of clients.

**How it showed.** `verifyReceipt` threw the `TypeError` of `fetch`, and ignored `{ timeoutMs, signal }`, which the docs give to every network call. So did `chain.fetchAccount`. `listLedgers` did not retry either, nor did `readStatement` when it dated an entry without a time.

**Cause.** These calls sent each query once.

**Fix.** `ChainClient.retryQuery` repeats a query after a transient failure, and throws `TimeoutError` with the last one as its cause. An invalid answer still fails at once.

**Test.** `timeouts.test.ts`, "calls that query the chain retry a failed query until their timeout", which failed before. It does not cover `readStatement`.

**Cost.** While the chain is down, these calls fail after their timeout, 60 s by default, and not at once. The explorer waits 15 s for a receipt.
