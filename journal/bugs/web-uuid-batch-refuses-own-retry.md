# The web wallet refused to continue a batch whose name is a UUID

**Status:** fixed.

**Found by** an independent tester of the clients, in Chromium.

**How it showed.** For 30 blocks after an interrupted run, the review said that the lines were also started under another name. Nothing was paid twice.

**Cause.** For a UUID, the page first reviews the id that release 0.2 derived from it. Since [the row log](j1-concurrent-batch-row.md), that review conflicted with the claim of the real id.

**Fix.** After that conflict the page reviews the real id, which still conflicts with any third one.

**Failed attempts.** None.

**Test.** "the page continues an interrupted batch" in `web/test/wallet-batches.ts`.

**Cost.** None.
