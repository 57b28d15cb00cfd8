# The id of an unpaid request shows as completed after a plain payment under it

**Status:** fixed.

**Found by** a review of changed tests. The [fix for derived ids](derived-id-collisions.md) removed an assertion of `CheckoutTest`, and of its TypeScript twin, that this lookup is a conflict.

**How it showed.** A wallet signed a plain payment whose id is that of a payment request, through the HTTP API or an SDK of 0.3.0. Its own `getStatus` of that id then answered `completed` with that payment,
although the request was unpaid. The merchant's answer was right, and so was the payer's lookup by the request itself.

**Cause.** One in 65,536 derived ids has the form of a request's id, so both SDKs took any own outcome under such an id for a row or a refund.

**Fix.** That lookup is a conflict again, unless something shows that the id is derived: the prefix of named batches and key changes, a refund's memo, or a *marker*.
A batch with any other prefix commits the marker, a rejection under `deriveId(rowId, "marker")`, before it signs such a row. Finding one needs no commit.

**Failed attempts.** None.

**Tests.** `CheckoutTest.idOfAnUnpaidRequestIsNotCompletedByAPlainPayment` and "a plain payment does not complete" in `merchant.test.ts` were expected failures before the fix.
`ReservedIdTest`, `StatusFallbackTest` and `repeats.test.ts` check that rows and refunds keep their status.

**Cost.** One more rejection per 65,536 rows of a batch whose id is a UUID other than version 7. Such a row of an earlier release has no marker, and so has the same debit as a plain payment.
[Its status by id is a conflict](old-row-status-is-conflict.md), as in 0.3.0; a repeat of its batch reports it. The status by id of a cancelled refund with such an id is a conflict too.
