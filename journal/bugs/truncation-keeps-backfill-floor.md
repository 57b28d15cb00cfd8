# A rollback below a snapshot leaves a hole in the history

**Status:** fixed.

**How it showed.** A reviewer read it in the code. A unit test repeats it; no real process did, since it needs a chain that voids certified updates.

**Cause.** Such a rollback empties the log, but kept the bounds of a running backfill. The next snapshot inherited its floor, so the node never fetched
the removed updates below it, and then claimed the whole history.

**Fix.** A truncation below the gap also removes the gap.

**Two related leads did not repeat.** A snapshot drops every uncertified update first, so it keeps no fork. A second snapshot during a backfill fetches
some updates twice, and loses none: `LedgerLogTest.findsEveryResultAfterTwoSnapshotsAndABackfill`.

**Test.** `LogTruncationTest.snapshotAfterATruncationBelowTheGapBackfillsTheRemovedUpdates`.

**Cost.** None.
