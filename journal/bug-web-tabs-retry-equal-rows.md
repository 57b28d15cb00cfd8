# With identical rows, a concurrent run can pay a row that another reports as failed

**Status:** open.

**Found by** a developer, who checked the fix of [the second tab's retry](bug-web-second-tab-retries-failed-row.md). It was shown against a ledger in memory only.

**How it shows.** Several rows have one recipient, amount and memo. A second run starts while one of their attempts has failed and another is in flight. If the failure's cause ends at that moment, all rows are paid, but the first run reports one as failed.
The batch pays no row twice, and a review shows the true state.

**Cause.** Identical rows are interchangeable. A failure lowers the number of rows that a run signs, but does not end its path, so runs that have seen different outcomes sign different paths.

**Not fixed.** No fix was built. Paths share slots, so attributing a failure to one would change the rule that keeps concurrent runs from paying twice.

**Test.** `sdk-typescript/test/batches.test.ts`, "concurrent runs of equal rows", is marked as expected to fail.
