# A statement lacked the name of a batch that the page paid

**Found by** a tester, in Chromium. `batch_name` was empty.

**Cause.** The page passed the UUID under which it stores the batch, so the ledger never got the name.

**Fix.** It passes the name whenever that derives the same UUID. Batches that were paid earlier stay without a name.

**Test.** `wallet-batches.ts`, "a statement has the name of a batch that the page has paid".
