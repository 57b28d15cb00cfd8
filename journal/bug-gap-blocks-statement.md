# After a permanent gap, a statement of a later period can time out

**Status:** open.

**Found by** an independent tester of the clients.

**How it shows.** Every copy of some of a wallet's entries is lost. `wallet history --from` a later day exits with 1.
By the code, the repeat of a deposit that is not the newest entry can exit with 4, and the web page lists only the entries since its unlock while one of the 25 before is lost.

**Cause.** The search for a period's start reads older entries: in Java the newest 64, and then the middle of the history. A node refuses a page with a lost entry.

**Why it stays.** Only the entry before the period proves that a statement is complete. If that entry is lost, no fix is possible.

**Failed attempts.** A search that steps back from the end, as TypeScript's does. It helps only if enough entries precede the period, so not in the tester's case, and exceeds the 9 reads that `NetworkClientTest.findsATimeRangeByBinarySearch` allows.

**Test.** `LostEntriesTest.statementOfAPeriodAfterTheLostEntriesCompletes` is marked as expected to fail.
