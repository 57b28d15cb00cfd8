# A run with an invalid file did not date its batch

**Found by** a review of [the fix for refused runs](j2-row-paid-before-batch.md).

**How it showed.** A run was refused for one invalid row. Another row was paid singly, and the corrected file paid it again six days later.

**Cause.** Only a refusal by the review committed the empty part. An invalid row, an unknown ledger, a fee above the limit and a file that cannot be parsed all end a run earlier. The web page only reviews a batch that it cannot pay, so it dated none.

**Fix.** Both SDKs date the batch at each of these refusals, and offer `recordBatchStart` to a caller that has no rows. The command calls it for any file that it refuses. The web page calls it for an invalid file, a failed review, a shortfall and a row that needs confirmation.

**Cost.** One commit per refused batch. While the ledger is down, the error follows the timeout, and the command warns that the run is not recorded.

**Tests.** `BatchOverlapTest.runThatIsRefusedBeforeItsReviewDatesTheBatch`, its counterparts in `batches.test.ts` and `wallet-batches.ts`, and `BusinessIT.invalidFileDatesItsBatch`.
