# A finished batch refused the same rows under another id

**Status:** fixed. [Parts](../batch-parts.md) have since replaced the claims and the row log, and their tests.

**Found by** an independent tester of the clients' fixes.

**How it showed.** A run was interrupted after its claim, and its repeat paid every row. For up to 30 blocks, the same rows under a new id with `--allow-similar` were refused as "unfinished".

**Cause.** A run released only its own claim, so the interrupted run's claim stayed in the row log.

**Fix.** In both SDKs, a run whose rows are all `completed` also releases the row log's unexpired claims of its batch id. It lists them, then makes a linearizable read, and then reads the batch's log.
If a claim with other rows is in force there, it releases nothing. The records, and the rules for reading them and for signing, are unchanged.

**Why it is safe.** A release asserts that the claim's run, R, can pay nothing. R has this batch's id, recipients and amounts.

1. If R also has the same memos, all of its rows are paid. Runs of one batch sign a row at the same slot, so each of R's signatures, past or future, has an id with an outcome.
2. Otherwise R lacks a paid row, and signs only under a claim in the batch's log that conflicts with this run. None was in force after all rows were paid, so no signature of R is valid.
   R cannot claim again: either its review saw that paid row and refused, or the payer's claim follows that review in the log, and R stops at it.
3. A failed or unknown row releases nothing, because R may still pay it.

A run under another id therefore sees what an uninterrupted batch leaves, and still needs its confirmation. If it read the row log before R's claim, it stops at that claim whether or not a release follows.

**Rejected without being built.** A release that ends all claims of its batch id would also follow a run with failed rows. The refused run cannot check the other batch itself, since a record has only the hash of its id.

**Tests.** `BatchClaimTest.finishedBatchReleasesTheClaimOfAnInterruptedRun` and "a finished batch releases" in `sdk-typescript/test/batches.test.ts` failed before the fix. The tests beside them cover cases 2 and 3.

**Cost.** The repeat of a paid batch reads the row log. Each interrupted run costs the one release that it did not commit, and a run that finds such a claim makes two more reads.
