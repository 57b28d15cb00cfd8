# A slow client's batch times out while faster clients of its wallet pay other batches

**Status:** fixed in format 4. Batches are paid [in parts](../typescript-batch-parts.md), and share no log. "a batch is paid although other batches of the wallet finish before each of its calls" in `batches.test.ts` passes. The text below describes the earlier state.

**Found by** an independent tester of [the row log](j1-concurrent-batch-row.md), which caused it.

**How it showed.** A Java service paid 1.4 batches a second. A TypeScript client of the same wallet, with 100 or 200 ms added per request, sent 10 unrelated rows. For 90 s it paid nothing, and neither returned nor threw.

**Cause.** A run reads the log's new records one per round trip, and must then win the next index. Each other batch adds two records. Each call had a timeout, but the loops had none.

**What was built.** In both SDKs, the row log's loops that read, claim, renew and release end after the caller's timeout. Before the first row the run throws a timeout; later the unsent rows are `unknown`. After a failed release the results stand, and the claim expires.
So one of very many concurrent batches that used to finish after more than the timeout now needs a repeat.

**What is open.** The slow client still pays nothing until the others pause. No fix was built:

| option | defect |
| --- | --- |
| Read ahead concurrently | The client reaches the end, but a faster one still takes each index first. |
| Submit the claim at several indexes | The log gets gaps, behind which a reader misses a claim. |
| Pay without a claim | A shared row could be paid twice. |

**Tests.** `BatchClaimTest.runThatLosesEveryIndexOfTheRowLogEndsAtItsTimeout` and its counterpart in `batches.test.ts` show the timeout. There, "a batch is paid while faster batches take every index of the row log" is marked as expected to fail.
