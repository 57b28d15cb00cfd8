# A batch row was paid twice by a payment or a batch that overlapped its run (J1)

**Status:** open for a row that is in flight. The two reported cases are fixed.

**Found by** an earlier tester of batches ([batch-identity.md](batch-identity.md)).

**How it showed.** A row was paid by hand while an 8,000-row run was under way, and the run paid it too. One file that ran at once under two ids was paid twice.

**Cause.** A run compared its rows with the history only at its start, and its claim excluded only runs with the same id.

**Fix.** Both SDKs now do two things.

- Before each signature, a run reads the entries since its last read. A debit that is not the batch's own, with the recipient and amount of an unpaid row, stops that recipient's rows.
  All named batches share the start of their ids, so a debit counts as the batch's own if its id is a known slot, or lies within 32 levels on the path of its content.
- A run also claims a log that is named by its recipients and amounts. Runs with different batch ids conflict there, so only one of them signs.

**What is open.** No read shows a signature in flight. If two batches with *different* rows share one, or a user pays it by hand in the moment between the read and the commit, both payments apply.
The second equals a payment by hand just after the row, which nothing refuses.

**Failed attempt.** The commit "Compare the rows of concurrent batches", which the next one reverts, closes the first case in Java. Two arbitrary batches have only their wallet in common, so all runs claim one log.
Each stores 48 bits per row in rejections, 16 rows in each, and two claims conflict only if they share a row. So an interrupted batch stops no unrelated one, as it would under a lock.
It ran on a real cluster, alternately with the unchanged SDK, at a load average above 100 on 32 cores. The timed batches had one row each, and shared none.

| | unchanged | one log |
| --- | --- | --- |
| Pairs that started together and paid their shared row twice | 11 of 20 | 0 of 20 |
| 100 concurrent batches, in seconds | 5.5, 2.5, 4.5 | 14.2, 11.2, 16.8 |
| The same with 40 ms added to each exchange, one run | 2.1 | 28.7 |
| A single batch after those | 1.9 | 17.3 |

It works, and was not kept because it stops plain use. Parallel reads could shorten the last line, but one log takes one commit per record, so a wallet finishes under 4 batches a second at that latency, and a faster program falls behind without bound.
The fingerprints also use the [quota of rejections](bug-batch-needs-rejection-quota.md). By arithmetic, 525,000 rows in 63 blocks exhaust a ledger's quota, and anyone who exhausts it stops every batch of more than 224 distinct rows.
A fix without these costs needs a condition in the signed transfer, and so a new format.

**Tests.** `BatchOverlapTest` and `sdk-typescript/test/batches.test.ts`; the cases of a payment by hand and of another batch id failed before the fix.
`BatchOverlapTest.rowInFlightIsNotPaidByABatchWithOtherRows` is marked as expected to fail.
On a real cluster, 0.3.0 paid all 400 rows twice under two ids, and a row that was paid by hand twice. This release paid neither twice.

**Cost.** One linearizable read per 256 rows, and the verification of the run's own entries. A run stores four rejections instead of two, so under an exhausted quota a wallet runs half as many batches.
An intended equal payment during a run leaves that recipient's rows `unknown` until a confirmed repeat. A client of 0.3.0 does not read the new log.
10,000 rows to 8 recipients took 3.5 and 3.4 s on the command line (0.3.0: 3.0 and 2.4 s), and 6.1 and 5.4 s in TypeScript (5.4 and 5.2 s), at a load average of about 50 on 32 cores. The versions were not alternated.
