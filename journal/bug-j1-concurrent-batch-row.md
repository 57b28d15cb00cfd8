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
A lock on the whole wallet would exclude the first case, and was rejected without being built: it serializes unrelated batches, and an interrupted one stops all others for 30 blocks.
The second equals a payment by hand just after the row, which nothing refuses.

**Tests.** `BatchOverlapTest` and `sdk-typescript/test/batches.test.ts`; the cases of a payment by hand and of another batch id failed before the fix.
`BatchOverlapTest.rowInFlightIsNotPaidByABatchWithOtherRows` is marked as expected to fail.
On a real cluster, 0.3.0 paid all 400 rows twice under two ids, and a row that was paid by hand twice. This release paid neither twice.

**Cost.** One linearizable read per 256 rows, and the verification of the run's own entries. A run stores four rejections instead of two, so under an exhausted quota a wallet runs half as many batches.
An intended equal payment during a run leaves that recipient's rows `unknown` until a confirmed repeat. A client of 0.3.0 does not read the new log.
10,000 rows to 8 recipients took 3.5 and 3.4 s on the command line (0.3.0: 3.0 and 2.4 s), and 6.1 and 5.4 s in TypeScript (5.4 and 5.2 s), at a load average of about 50 on 32 cores. The versions were not alternated.
