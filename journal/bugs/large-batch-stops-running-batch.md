# A batch of over 65,536 distinct rows stopped an unrelated running one

**Status:** fixed. [Parts](../batch-parts.md) have since replaced the claims and the row log, and their tests.

**Found by** an independent tester of [the row log](j1-concurrent-batch-row.md), which caused it.

**How it showed.** A batch of 65,537 rows started while one of 6,000 was being paid. That one ended with a conflict, although they shared no row.

**Cause.** So large a claim stores no fingerprints, and the running batch took it for a conflict when it renewed its own.

**Fix.** Such a claim does not conflict with a run whose own claim was in force when it was committed. The large run has then compared that run's fingerprints with its rows, and would not have claimed if it shared one.
A batch that starts later, or whose claim had expired, is still refused.

**Tests.** `BatchClaimTest.claimWithoutFingerprintsStopsARunOnlyAfterItsClaimHasExpired`, and its counterpart in `batches.test.ts`.

**Cost.** None.
