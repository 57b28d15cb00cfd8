# The page did not show an announced fee

**Found by** a tester, in Chromium. `ledgers list` showed it.

**Cause.** The page ignored `next_fee` of the overview.

**Fix.** The table, the ledger's panel, the choice of a ledger and the payment form use one format.

**Test.** `explorer.test.ts`, "an announced fee is shown beside the current one".
