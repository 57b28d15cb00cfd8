# A second tab paid a batch row that the first showed as not paid

**Status:** fixed.

**Found by** a developer, from a lead of an independent tester of the clients.

**How it showed.** In Chromium with a real cluster, a row failed because its recipient had no wallet, and the first tab showed "Not paid". The calls of a second unlocked tab were delayed until the recipient had opened the wallet.
That tab then paid the row, and the first still showed "Not paid", which invites a payment by hand. It happened after a rejection and after a refund, and not without the delay.

**Cause.** Every unlocked tab runs a stored batch, and a run retries each failure that it did not cause itself. So one confirmation allowed one attempt per tab and per reload.

**Fix.** The page stores the ledger height of its review with the batch, and passes it as `reviewedHeight`. A failure after that height is the row's result in every run, so only a new review retries it.
A batch that an earlier page stored has height 0, and retries no row. [Identical rows](web-tabs-retry-equal-rows.md) needed a further fix.

**Why it is safe.** The rule only ends rows without a signature. It applies after the trees are read, so a row that a confirmed retry has paid counts as paid.

**Rejected without being built.** Stopping a tab when the stored batch is removed misses a retry while the first tab is still running, or has left a row unknown.

**Tests.** "a delayed tab does not retry a row" in `web/test/wallet-batches.ts`, and "with reviewedHeight" in `sdk-typescript/test/batches.test.ts`. They failed before the fix.

**Cost.** After a reload, a row that had failed needs "Review and retry". A tab's table remains the result of its own run: if that is unfinished, it shows a retry that the user confirms in another tab only after the next unlock.
