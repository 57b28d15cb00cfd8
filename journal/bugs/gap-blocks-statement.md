# After a permanent gap, a statement of a later period can time out

**Status:** open if an entry next to the period is lost, as in the tester's case. Fixed if both adjacent entries are retained.

**Found by** an independent tester of the clients.

**How it shows.** Every copy of some of a wallet's entries is lost. `wallet history --from` a later day exits with 1.
By the code, the repeat of an older deposit exits with 4 if the entry before it or one of the next 1,000 is lost, and a period between two gaps can time out. The web page lists only the entries since its unlock while one of the 25 before is lost.

`wallet statement` also fails for a later period with a credit that imitates a refund or an attempt, since the ledger can prove no id absent.

**Cause.** A node refuses a page with a lost entry. The command began with the wallet's first entry, the search for a period's start read older entries, and the last page read later ones.

**Fix.** The command reads no first entry. If a majority of the members answers `UNAVAILABLE`, both SDKs search after that entry and then before it, and halve a page that may pass the period's end. A statement still starts only after a verified entry that precedes the period.

**What is open.** Only the adjacent entries prove that a statement is complete, because a retained entry does not state the time of a lost one.
Members could sign the time at which their gap ends. That needs a new call in the nodes and both SDKs, and was not built.

**Failed attempts.**

| change | result |
| --- | --- |
| Step back from the end, without skipping entries | Helps only if enough entries precede the period, and exceeds the 9 reads that `NetworkClientTest.findsATimeRangeByBinarySearch` allows. |
| Take a lost entry for one before the period | The open case completed, but so did statements that lacked lost entries of their own period (`statementOmitsNoLostEntry`). |

**Cost.** In Java, one more read for a period that starts before the newest 64 entries.

**Tests.** `LostEntriesTest`, `WalletRepeatIT.statementOfALaterPeriodCompletesDuringAGap` and `lost-entries.test.ts`.
`LostEntriesTest.statementOfAPeriodAfterTheLostEntriesCompletes` is marked as expected to fail.
