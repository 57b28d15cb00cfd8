# With identical rows, a concurrent run paid a row that another reported as failed

**Status:** fixed.

**Found by** a developer, who checked the fix of [the second tab's retry](web-second-tab-retries-failed-row.md). It was shown against a ledger in memory only.

**How it showed.** Several rows have one recipient, amount and memo. A second run with the same `reviewedHeight` started while one of their attempts had failed and another was in flight. If the failure's cause ended at that moment, all rows were paid, but the first run reported one as failed.

**Cause.** Identical rows are interchangeable. A failure lowered the number of rows that a run signs, but did not end its path, so runs that had seen different outcomes signed different paths.

**Fix.** A failure that ends a row suspends the lowest unsuspended path through its slot. A payment still ends the lowest path, and passes that path's suspension on to the next. Whether a slot is signed thus depends only on its ancestors, which every run that reaches it has seen.

**Why it is safe.** The paths and their ends are unchanged, and a run signs a subset of the slots that a new run with its knowledge would sign. So it also pays no row twice beside an earlier release.

**Not changed.** The Java SDK and the command line have no `reviewedHeight`. There, as in TypeScript without it, a new run is the user's order to retry every failed row.

**Tests.** `sdk-typescript/test/batches.test.ts`: "concurrent runs of equal rows", and 200 seeded schedules in "concurrent runs with one reviewedHeight". Both failed before the fix.

**Cost.** None.
