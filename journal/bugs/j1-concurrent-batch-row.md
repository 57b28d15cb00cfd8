# A batch row was paid twice by a payment or a batch that overlapped its run (J1)

**Status:** open for a part in flight; see [the second attempt](#second-attempt). The row log that is described first has been removed.

**Found by** an earlier tester of batches ([batch-identity.md](../batch-identity.md)).

**How it showed.** A row was paid by hand while an 8,000-row run was under way, and the run paid it too. Two batches that ran at once both paid the rows that they shared.

**Cause.** A run compared its rows with the history only at its start, and its claim excluded only runs with the same id. No read shows a signature in flight.

**Fix.** Both SDKs now do two things.

- Before each signature, a run reads the entries since its last read. A debit that is not the batch's own, with the recipient and amount of an unpaid row, stops that recipient's rows.
  All named batches share the start of their ids, so a debit counts as the batch's own if its id is a known slot, or lies within 32 levels on the path of its content.
- All runs of a wallet also claim [one log](../../docs/client-formats.md#claims), and publish 48 bits per row. Claims of different batches conflict only if they share a row, so an interrupted batch stops no unrelated one.
  Each record names the first claim in force, so a run does not read those of finished batches.

**What is open.** A single payment that commits between a run's last read and its row. Single payments take no claim, and nothing refuses one just after the row either; only a condition in the signed transfer, a new format, could refuse the row.
Batches of 0.3.0 and earlier do not use the log, and so count as such payments.

**Other designs.**

| design | verdict |
| --- | --- |
| A log per set of rows | Built first. It missed batches with different rows. |
| One log that every run reads for the last 60 blocks | Built in Java, and reverted. With 40 ms per exchange, a batch after 100 others took 17.3 s instead of 1.9. |
| A lock per wallet | Not built. An interrupted batch would stop all others for 30 blocks. |

**Tests.** `BatchOverlapTest.rowInFlightIsNotPaidByABatchWithOtherRows`, `BatchClaimTest.interruptedBatchStopsOnlyBatchesThatShareARow`, `claimStaysInForceAfterLaterBatchesHaveFinished` and their counterparts in `batches.test.ts` failed before the fix,
as did the cases of a payment by hand. `test-vectors/batches.json` pins the records for both SDKs. `BatchOverlapTest.rowInFlightIsNotPaidByHand` is marked as expected to fail.

| rows paid twice on a real cluster | a log per set of rows | one log |
| --- | --- | --- |
| 4 TypeScript runs whose rows were delayed, beside the command or TypeScript | 4 | 0 |
| 20 TypeScript pairs that started together, with 410 shared rows | 288 | 0 |
| 10 pairs of commands, with 205 shared rows | 40 | 0 |

One batch of each pair completed. After a command of 8,000 rows was killed, unrelated batches of both SDKs completed, one with a shared row was refused, and the repeat paid the rest.

**Cost.** The log takes one commit per record, and every concurrent run reads each. The versions ran alternately on one cluster, at a load average of 250 to 330 on 32 cores. No batch failed.

| seconds, a log per set of rows → one log | Java, two runs | TypeScript | TypeScript, 40 ms added per exchange |
| --- | --- | --- | --- |
| 10 rows | 3.4, 1.8 → 1.5, 1.6 | 2.2 → 1.9 | 3.0 → 3.0 |
| 100 concurrent batches of one row | 5.7, 5.6 → 42.5, 27.4 | 9.7 → 31.4 | 3.7 → 66.7 |
| 10 rows after those | 2.1, 1.5 → 1.7, 2.0 | 2.0 → 2.1 | 2.9 → 5.5 |
| 10,000 distinct rows | 16.5, 10.3 → 14.7, 9.3 | 22.5 → 17.8 | 23.0 → 29.3 |

- A wallet finishes only a few batches a second. A program with many small ones should merge them, or send single payments.
- A run stores four rejections instead of two, and one per 16 distinct unpaid rows if it has over 4. Each transfer restores one, but [a flood](batch-needs-rejection-quota.md) stops large batches.
- A batch that shares a row with an unfinished one is refused for up to 30 blocks, even with a confirmation. One of over 65,536 distinct rows stores no fingerprints, and counts as sharing every row.
- An intended equal payment during a run leaves that recipient's rows `unknown` until a confirmed repeat.
- One linearizable read per 256 rows, and the verification of the run's own entries.

## Why it is a limit

The claim: no protocol pays every intended payment, and also stops a row that duplicates a concurrent payment under another id.

A marketplace pays one courier the same fee for two orders at once, as two batches or as a batch and a single payment. A clerk pays a salary by hand while the payroll runs.
Both give the ledger two valid requests with one recipient and amount, and different ids. The memos may be equal or differ in either case. The first needs two debits, and the second one.
Any rule answers both alike, and the row log did: it refused concurrent orders that shared a fee, even with a confirmation. Only the caller knows that two requests mean one debt, and the id is how it says so.

A condition on the wallet's sequence would only turn the race into a second review. It would make every batch wait for the wallet's other payments, and the same payment one update later, after the row, would still be applied.

**What is guaranteed.** One batch id pays each row once, whatever else the wallet sends. A debit that was committed before a run started is in its review.
[Parts](../batch-parts.md) removed the check before each signature too, which stopped intended payments and could not close the window.

**Tests.** `BatchOverlapTest.paymentByHandBesideARowInFlightIsItsOwnPayment`, `batchesWithOtherIdsDoNotWaitForAPartInFlight` and `refusalOfASimilarRowDoesNotLapse`.

## Independent check

**Accepted.** Two requests with different ids are two instructions, and the brief promises nothing about a user who gives one debt two ids. No guard is complete, since the same payment just after the row is applied.

The limit is wider than a signature in flight. The removed check also stopped a row whose equal payment committed between the review and that row's signature, which can be minutes in a large batch.
That check was possible, and was given up because it stopped intended payments. The README now names the whole window.

## Second attempt

Both SDKs again read the new entries before each part, and review each debit outside the batch as the first review would. That stops no intended payment that the first review allows: `--allow-similar`, `allowsSimilarRows` and `checkReview` decide.
The window shrinks from the whole run to one part in flight. It costs one linearizable read per part, and the verification of the run's own entries: in four alternating runs, a TypeScript batch of 3,000 rows went from 1.3-1.7 s to 1.5-2.0 s.

Two batches whose parts are in flight together still both pay. A row with an id that derives from the wallet's newest batch debit would order all parts of a wallet.
It was not built: it serializes a wallet's batches as the row log did, whose four bugs came from that, and an atomic part cannot hold such a row.

**Tests.** `BatchReviewTest` and `batches.test.ts` pay a row by hand during the review and during an earlier part. `BatchOverlapTest.rowInFlightIsNotPaidUnderAnotherBatchId` is marked as expected to fail.
