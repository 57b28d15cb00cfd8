# Misleading ids and exit codes of the wallet commands

**Status:** open for the counts of concurrent runs, and for release 0.1.0. The rest is fixed.

**Found by** earlier reviews and testers.

**How it showed.** A refund that timed out printed an id of zeros. A memo of 129 bytes and `history --limit 0` exited with 1, not 2. `pay --dry-run` accepted an expired request. Concurrent batch runs each count a shared row as paid.

**Cause.** The report printed the SDK's placeholder for a refund without a slot, arguments were checked by code that throws ordinary errors, and the dry run did not look at the expiry.

**Fix.** The report omits the id. Those arguments, a long `--reference` and an invalid refund are usage errors. The dry run compares the expiry with the ledger's time. `refund` and `pay --request` exit with 4 if they time out before sending.

**What is open.** Release 0.1.0 prints its own `MalformedException`, which no answer can improve ([outdated-clients.md](outdated-clients.md)). The counts are unchanged. Concurrent runs sign equal requests, and a debit does not show which signature applied ([batch-identity.md](batch-identity.md)). The output says "paid during this run", which is true of each.

Two ways to count a row once were examined, and not built. Giving it to the run with the newest earlier claim is a guess: if that run has crashed, the one that paid says "nothing was paid now".
A node could state which signature applied, but that needs a new field in its answer, which no proof would cover.

**Test.** `WalletRepeatIT`: `repeatableCommandsThatTimeOutAreUnknown`, `invalidArgumentsExitWithTwo` and `dryRunRefusesAnExpiredRequest`. All failed before the fix. `BatchOverlapTest.concurrentRunsCountARowOnce` is marked as expected to fail.

**Cost.** None.
