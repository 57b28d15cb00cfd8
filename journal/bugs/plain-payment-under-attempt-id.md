# A plain payment passed for the payment of a request

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** A payer sent a request's amount under the id of its first attempt, without `terms`. Paying the request then gave `completed`, but the shop's request stayed open.

**Cause.** A debit does not show `terms`, and only the recipient could read the proof that its request is paid.

**Fix.** Both SDKs refuse a caller's unused id if it has the form of a first attempt, or of a later one whose first attempt has an outcome.
That alone left the wrong answer after a plain payment by an SDK of 0.3.0 or through the HTTP API. So a transfer's payment credential now also opens the `RequestPayment` that names its credit.
Paying a request, and its status for the payer, are `completed` only with that proof, and otherwise `unknown` with the reason. They are no conflict, because the payer gets no proof of absence.
`sendRequest` of a signed attempt, with which the web wallet resumes one, gave the same wrong answer on real processes. It now needs that proof too, as do Java's `sendIfAbsent` and `getStatus(Request)`.

**Tests.** `ReservedIdTest`: `plainPaymentCannotTakeTheIdOfAnAttempt` and `plainPaymentOfAnotherClientDoesNotPassForAnAttempt`; `ReadAuthorizationTest.paymentOfARequestNeedsTheCredentialOfItsCredit`. They failed before their fixes.
`sdk-typescript/test/repeats.test.ts` has the first two for TypeScript. Signed attempts: `ReservedIdTest.signedAttemptCompletesOnlyIfItHasPaidTheRequest`, and "a resumed attempt" in `merchant.test.ts`.

**Cost.** One in 65,536 version 8 ids that a program makes itself is refused. A request's payment takes one more call to the recipient's ledger.
It stays `unknown` while that ledger's nodes run 0.3.0, or if the recipient hides the proof by signing a request under the lookup id.
