# A batch that was finished with an appended row counted as unfinished

**Status:** fixed in format 4. Batches are paid [in parts](../typescript-batch-parts.md), and claim nothing. "batches with different ids do not wait for each other" in `batches.test.ts` passes. The text below describes the earlier state.

**Found by** an independent tester of [the row log](j1-concurrent-batch-row.md), which caused it.

**How it showed.** An interrupted batch was finished with an appended row. For 30 blocks, another batch with one of its rows was refused with the advice to finish it.

**Cause.** A finished run released only the claims with exactly its fingerprints.

**Fix.** A run has one nonce in both logs. A finished run also releases the row log's claim of each run whose claim in the batch's log is of its own first rows, all of which are paid.
A run that was interrupted between its two claims has shown no rows there, so its claim stays until it expires, or until a run with the same fingerprints finishes.

**Tests.** `BatchClaimTest.batchThatIsFinishedWithAnAppendedRowReleasesTheClaimOfAnInterruptedRun`, and its counterpart in `batches.test.ts`. "An appended row needs no wait" there now counts 7 records instead of 6.

**Cost.** One more rejection per such run.

**Expected failure.** "a finished batch releases the claim of a run that was interrupted between its two claims" in `batches.test.ts`. The other batch is accepted after 31 blocks. No fix was built, and the Java SDK has no such test.
