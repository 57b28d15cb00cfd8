# While a ledger could not commit, a paid request's status was `unknown`

**Status:** fixed.

**Found by** an independent tester of the clients, on real processes.

**How it showed.** A request was paid, and one member of three was killed. `getStatus` and `wallet status --id` timed out for the payer and the recipient. Nothing was lost.

**Cause.** An id has several meanings, and both SDKs awaited the denial of one before they looked up the next. [A denial needs a commit](stale-nodes-deny-completed-payment.md).

**Fix.** If a status lookup is pending after a second, it also runs with a majority's absence statements of any age, which need no commit. Only a proven final status of that run counts.
The same mistake hid an own payment or a credit whose id has a request's form, a credit that predates format 3, and a request that its recipient looked up by URI.

**Failed attempts.** None.

**Tests.** `StatusFallbackTest.completedPaymentsAreReportedWithoutACommit` and "completed payments are reported" in `repeats.test.ts` failed before the fix. Neither covers the credit that predates format 3.

**Cost.** Such a lookup takes a second. If a majority's statements are out of date, it reports one meaning of an ambiguous id and not the conflict.
`waitForPayment` still begins with a linearizable read. [The Java SDK and the command line of 0.3.0 still wait](old-client-hides-paid-request.md).
