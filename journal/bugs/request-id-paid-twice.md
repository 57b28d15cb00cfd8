# TypeScript: `sendPayment` under a paid request's id paid again

**Status:** fixed.

**Found by** an independent tester of the TypeScript SDK.

**How it showed.** `payRequest` returns the request's id. `sendPayment` with that id paid the amount a second time. With a payer, `getIncomingStatus` and `refundPayment` did not find the request's payment.

**Cause.** `payRequest` signs an attempt's id, so the returned id is unused on the ledger. Only the command line refused it.

**Fix.** `reserved-ids.ts` refuses to sign an unused id of that form, for payments and withdrawals. The check runs after the proof of absence, so a payment that release 0.3.0 made under such an id still repeats.
A lookup with a payer tries the request first. If the payer has both paid the request and made a plain payment under its id, a refund by that id is a conflict: release 0.3.0 refunded the plain payment, so choosing the request
would pay a repeated refund again.

**Tests.** `sdk-typescript/test/repeats.test.ts`, the first two; both failed before the fix.

**Cost.** A program that makes its own version 8 ids has 2 in 65,536 refused: this form, and that of a first attempt (`bug-plain-payment-under-attempt-id.md`).

**Java.** The Java SDK paid again in the same way. It now fails with `ReservedIdException`; `ReservedIdTest.noMethodPaysAgainUnderTheIdOfAPaidRequest` failed before the fix.
