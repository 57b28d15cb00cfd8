# TypeScript's chain queries did not retry a gateway's JSON error

**Status:** fixed.

**Found by** an independent tester of the clients, on real processes.

**How it showed.** A gateway answered 503 with its own JSON body for 1 s. `listLedgers`, `fetchAccount` and `verifyReceipt` failed at once.

**Cause.** Every error body that began with `{` counted as a problem document. Without a valid code it gave `FormatError`, which is final.

**Fix.** Any error response that is not a problem document is `unavailable`, also one that is not UTF-8. The Java SDK already had such a fallback.

**Test.** `timeouts.test.ts`, "an error response that is not a problem document is retried", which failed before.

**Cost.** A lasting error of this kind ends in `TimeoutError` after the call's timeout, and not at once.
