# In a long history, a refund or deposit timed out at every repeat

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** With 200,000 entries and a timeout of 5 s, a full refund by payer and id, and a deposit with an id after a rotation, were always `unknown`.

**Cause.** Their new [checks](j6-refund-by-payer-and-id.md) of the [whole history](deposit-repeat-after-rotation.md) used up the timeout of the call.

**Fix.** Each page of such a read has its own timeout, as in a batch, and the read does not count towards that of the call.

**Tests.** `RefundTest.fullRefundByIdCompletesAlthoughTheHistoryTakesLongerThanTheTimeout`, and its counterpart in `repeats.test.ts`. Only the tester's script covers the deposit.

**Cost.** Such a call can last longer than its timeout.
