# Java's `submitOnce` reported a plain payment under an attempt's id as the attempt

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** A program sent a transfer without terms under the id of a request's attempt. `submitOnce` and `submitAction` of the transfer with terms then returned `COMPLETED`, although the request was unpaid.

**Cause.** The [earlier fix](plain-payment-under-attempt-id.md) covered only the methods that take a signed request.

**Fix.** Both now ask the recipient's ledger for the request's payment. TypeScript has no such methods, and the command line and the web page pay requests through `payRequest`.

**Failed attempts.** None.

**Test.** `ReservedIdTest.signedAttemptCompletesOnlyIfItHasPaidTheRequest` now includes both methods, and failed before the fix.

**Cost.** One more lookup for such a transfer.
