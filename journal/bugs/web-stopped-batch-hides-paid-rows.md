# A stopped batch hid its paid rows

**Found by** a tester, in Chromium. "Do not continue" erased a batch with 510 of 2,000 rows paid, and "Stop" showed no count.

**Cause.** The two buttons had separate code, and neither kept the progress.

**Fix.** Both stop the batch and keep it for "Review and retry". The page counts its paid rows on the ledger, again after each later debit, because a part in flight can still apply. Until the ledger answers, it shows the count that the run had seen as a lower bound.

**Test.** `wallet-batches.ts`, "a half-paid batch shows its paid rows and can be finished". The test "Do not continue also stops the run of another tab" now expects the stopped batch there, instead of none.
