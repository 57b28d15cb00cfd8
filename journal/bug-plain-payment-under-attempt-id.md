# A plain payment passed for the payment of a request

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** A payer sent a request's amount under the id of its first attempt, without `terms`. Paying the request then gave `completed`, but the shop's request stayed open.

**Cause.** A debit does not show `terms`, and only the recipient may read the proof that its request is paid.

**Fix.** Both SDKs refuse a caller's unused id if it has the form of a first attempt, or of a later one whose first attempt has an outcome. Detecting it afterwards would change the entry's format or who may read a result.
A payer that signs such a transfer by hand, or takes a later attempt's id before the first attempt fails, can still mislead itself; the shop then has the money.

**Test.** `ReservedIdTest.plainPaymentCannotTakeTheIdOfAnAttempt`, and `sdk-typescript/test/repeats.test.ts`. The first failed before the fix.

**Cost.** One in 65,536 version 8 ids that a program makes itself is refused.
