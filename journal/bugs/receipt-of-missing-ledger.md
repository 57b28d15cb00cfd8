# TypeScript threw `ProblemError` for a receipt of a missing ledger

**Status:** fixed.

**Found by** an independent tester, as a lead. A developer repeated it on real processes.

**How it showed.** With the ledger of a receipt's debit or credit changed to 99, `verifyReceipt` threw `ProblemError` with `not_found`. The manual promises `VerificationError` for an invalid receipt, and Java throws its equivalent.

**Cause.** The chain's answer to the route query passed through unchanged.

**Fix.** `verifyReceipt` converts it to `VerificationError`. A response that is not the chain's problem document is still retried.

**Cost.** None.

**Test.** `receipt-defects.test.ts`, "verifyReceipt throws VerificationError for a ledger that the chain lacks", failed before the fix.
