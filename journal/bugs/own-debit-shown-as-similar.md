# The review of a shortened batch showed its own debit as a similar payment

**Status:** fixed.

**Found by** a developer, on real processes, from a lead of an earlier review or test.

**How it showed.** A batch paid one amount twice to one recipient, and the second row was removed. While the credits could not be fetched, the review showed the removed row's debit as an outside payment of the `unknown` row. Nothing was paid twice.

**Cause.** The search of the batch's slots ended once every row had a result, also an unknown one.

**Fix.** Both SDKs end it only once every row is completed.

**Test.** `BatchEditTest.removedRowIsNoSimilarPaymentOfAnUnknownRow` and its counterpart in `batches.test.ts`, which failed before.

**Cost.** Such a review waits for the removed rows' credits too: one timeout per level of the tree.
