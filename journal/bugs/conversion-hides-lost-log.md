# Damage during a conversion went unnoticed, and the store lost its newest rows

**Status:** fixed

**Found by** an independent tester of [the reader of both layouts](half-converted-store-stalls-recovery.md).

**How it showed.** A process that converted a real store of 0.2 was killed at 13 points, and each file of the result was then deleted or truncated in turn.
Without damage, every row was readable each time. With a shorter `*.log` at the 12 points before the end, or a shorter `MANIFEST` just after it, the store had an older state and counted as complete.
A start accepted it, and so did the reader for recoveries, which could then have resumed a ledger without a completed payment.

**Cause.** In formats 1 and 2, `SYNCED` holds the length of RocksDB's own log. A conversion reset it first, and flushed that log only at its end.

**Fix.** A conversion first flushes the old rows, then a batch of the pointer family, and only then changes `SYNCED`. A store that is being converted and has no table file of that family has lost the manifest's end.
A replaced store whose conversion 0.3.0 began has no such proof, and counts as incomplete until a start resumes it.

The batch's counter row alone was no proof: RocksDB keeps the log file with it for recycling, and replays that after the manifest is truncated.

**Test.** `QuarantinedStoreTest.truncationDuringOrAfterAConversionHidesNoWrite` failed in two of its three cases before the fix.
