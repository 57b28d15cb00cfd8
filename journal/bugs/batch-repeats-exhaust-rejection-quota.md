# Repeats of one large batch stopped the batches of every wallet on its ledger

**Status:** fixed. [Parts](../batch-parts.md) have since replaced the claims and the row log, and their tests.

**Found by** an independent tester of [the row log](j1-concurrent-batch-row.md), which caused it.

**How it showed.** A batch of 65,000 paid rows and one unopened recipient was repeated. The ninth repeat timed out, and so did another wallet's batches.

**Cause.** Each run stored the fingerprints of all its rows, as 4,063 of the ledger's 32,768 rejections.

**Fix.** A run publishes and compares only the rows without a result at its review. It never signs another. The digest still covers all rows, so a repeat recognizes the claims that it may release.
Runs that store many unpaid rows and are then interrupted before they pay still [use up the quota](batch-needs-rejection-quota.md).

**Tests.** `BatchClaimTest.repeatClaimsOnlyItsUnpaidRows`, and its counterpart in `batches.test.ts`.

**Cost.** A run hashes its unpaid rows twice.
