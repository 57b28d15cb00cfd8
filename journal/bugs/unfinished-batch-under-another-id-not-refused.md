# A partly paid batch was not refused under another id

**Status:** fixed. [Parts](../batch-parts.md) have since replaced the claims and the row log, and their tests.

**Found by** an independent tester of the clients' fixes.

**How it showed.** A run lost its connection after its first payment. The same file ran under another id with `--allow-similar`, and every row was paid twice.

**Cause.** In both SDKs, the row log's id contained the sequence of the newest equal debit outside the batch. The first run's debits so gave the second run another, empty log.

**Fix.** The id depends only on the recipients and amounts. The log now grows with each payment of the same rows, so a run skips its expired records by an exponential search. No release has written the former ids.

**Tests.** `BatchOverlapTest.partlyPaidRowsAreRefusedUnderAnotherBatchId`, and "partly paid rows are refused under another batch id" in `sdk-typescript/test/batches.test.ts`.
The latter and `BatchOverlapTest.rowsInFlightAreRefusedAfterExpiredRecordsOfTheRowLog` cover the search.

**Cost.** About 2 log2(N) more lookups for a log of N expired records, and one for each record of the last 60 blocks. An interrupted run excludes other ids for up to 30 blocks, until a repeat [has paid every row](finished-batch-refuses-next-id.md).
