# Misleading ids and exit codes of the wallet commands

**Status:** fixed; see [below](#with-parts). Release 0.1.0 is no longer a supported client.

**Found by** earlier reviews and testers.

**How it showed.** A refund that timed out printed an id of zeros. A memo of 129 bytes and `history --limit 0` exited with 1, not 2. `pay --dry-run` accepted an expired request. Concurrent batch runs each count a shared row as paid.

**Cause.** The report printed the SDK's placeholder for a refund without a slot, arguments were checked by code that throws ordinary errors, and the dry run did not look at the expiry.

**Fix.** The report omits the id. Those arguments, a long `--reference` and an invalid refund are usage errors. The dry run compares the expiry with the ledger's time. `refund` and `pay --request` exit with 4 if they time out before sending.

**What is open.** Release 0.1.0 prints its own `MalformedException`, which no answer can improve ([outdated-clients.md](../outdated-clients.md)). The counts are unchanged. Concurrent runs sign equal requests, and a debit does not show which signature applied ([batch-identity.md](../batch-identity.md)). The output says "paid during this run", which is true of each.

**Failed attempt.** The commit "Count a row in the run that releases first", which the next one reverts, gives a debit to the first run that releases a claim from before it. The counts then added up.
But in its test, a run that had alone paid a row returned it with `isRepeat`, which promises that the call sent nothing. The command line would say "Nothing was paid now". That replaces two true statements by a false one.

**No exact count exists.** In the same tests, two runs in one block sent the same bytes, since signatures are deterministic. Whichever copy the leader applies, the ledger and every answer are equal, yet another run has paid.

**Test.** `WalletRepeatIT`: `repeatableCommandsThatTimeOutAreUnknown`, `invalidArgumentsExitWithTwo` and `dryRunRefusesAnExpiredRequest`. All failed before the fix. `BatchOverlapTest.concurrentRunsCountARowOnce` is marked as expected to fail.

**Cost.** None.

## With parts

A [part](../batch-parts.md) has its run's random nonce, which its outcome shows. So concurrent runs no longer send the same bytes, and exactly one of them has `isRepeat` false for a row. `BatchOverlapTest.concurrentRunsCountARowOnce` passes.

The `MalformedException` is text in the program of 0.1.0, which no change here can reach. The upgrade steps say to replace that release first.
