# A review with only paid and `unknown` rows hid a payment by hand

**Status:** fixed.

**Found by** an independent tester of the clients, on real processes.

**How it showed.** A batch's last row was refunded, and then paid by hand. While its recipient's ledger did not answer, a review showed the row as `unknown`, without a similar payment. An approval with that review's `sequence` paid it again.

**Cause.** Both SDKs skipped the history if every row had a result, and an `unknown` row has one. [An earlier fix](approval-covers-hidden-similar-payment.md) missed that case.

**Fix.** They skip it only if every row is completed.

**Failed attempts.** None.

**Tests.** `BatchEditTest.reviewShowsTheSimilarPaymentOfAnUnknownRowIfNoRowIsUnpaid`, and "a review shows the similar payment" in `timeouts.test.ts`.

**Cost.** Such a review or repeat reads the wallet's history.
