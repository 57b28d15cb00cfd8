# A batch retried a row whose refund arrived after the review

**Status:** fixed.

**Found by** a developer, from a lead in the code.

**How it showed.** On real processes with the TypeScript SDK, a review between a row's debit and its refund showed the row as `unknown`. The first run then reported `refunded`, and a run with that review's `reviewedHeight` paid the row.
With a review before the debit, it paid nothing.

**Cause.** [`reviewedHeight`](web-second-tab-retries-failed-row.md) was compared with the height of the debit, at which the row has not failed yet.

**Fix.** It is compared with the height of the refund. In the same scenario both runs report `refunded`, and a run after a new review pays.

**Test.** "with reviewedHeight, a debit before the review is not retried if its refund is later" in `sdk-typescript/test/batches.test.ts` failed before the fix.

**Cost.** One more call per refunded attempt. A refund that arrives while a review waits for it needs another review.
