# An interrupted repeat left a paid row as failed in the result file

**Status:** fixed.

**Found by** an independent tester of batches, on real processes.

**How it showed.** A row was refunded, its recipient then opened, and the repeat was killed after its debit. The recipient had the money, and the result file still said `refunded`. A user who trusted the file could pay the row again by hand.

**Cause.** A run replaced an existing result file only after its first new result.

**Fix.** A run with an unpaid row replaces the file before it signs a part. Rows that the review found paid stay `completed`, and all others become `unknown`. If that write fails, nothing is sent.

**Test.** `WalletRepeatIT.rowIsNotRetriedWhileItsResultFileSaysRejected`, which failed before the fix.

**Cost.** One write of the file now precedes the first part, instead of running beside the parts.
