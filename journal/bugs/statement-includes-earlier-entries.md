# A TypeScript statement included entries before its period

**Status:** fixed. Release 0.3.0 does not have it.

**Found by** an independent tester of the fixes, on real processes.

**How it showed.** While the members answered reads of one entry with `unavailable`, `readStatement` for entries 14 to 17 returned entries 1 to 17.

**Cause.** A regression of [another fix](gap-blocks-statement.md). Since then the search for a period's start can return an earlier cursor, but the statement still took every entry after the cursor as part of the period.

**Fix.** The statement compares each entry with `from`. The Java SDK already did, and nothing else calls the TypeScript search.

**Cost.** None measured.

**Tests.** "a statement has no earlier entry if the search for its start is answered unavailable" in `lost-entries.test.ts` runs on a real cluster, and failed before the fix.
`LostEntriesTest.statementHasNoEarlierEntryIfTheSearchForItsStartIsUnavailable` checks Java, and passed without a change.
