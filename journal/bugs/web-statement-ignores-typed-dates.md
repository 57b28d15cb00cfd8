# A download ignored the dates that the page showed

**Found by** a tester, in Chromium. Without a click on "Search", the statement covered all time.

**Cause.** The statement and the export used the last submitted query.

**Fix.** Both read the fields.

**Test.** `wallet-history.ts`, "a download follows the fields that were typed without a search".
