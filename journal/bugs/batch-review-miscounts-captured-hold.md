# A capture during the review let an uncovered batch pay in part

**Found by** a tester's script `batch-review-miscounts-captured-hold`.

**How it showed.** A batch passed its review, paid 255 rows, and had 45 rejected.

**Cause.** The review subtracted the holds of one read from the highest balance of others. Any payment during the review was ignored as well.

**Fix.** Both SDKs take the available balance from one read after all lookups. They add only what a concurrent run has spent on rows that this run takes for open.

**Tests.** `BatchReviewTest` and `batches.test.ts`. One TypeScript test let an unrelated payment stand for a concurrent run's; a real concurrent run replaces it.
