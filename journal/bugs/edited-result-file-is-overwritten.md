# Another wallet overwrote an edited result file, and paid every row again

**Status:** fixed.

**Found by** an independent tester of the clients, on real processes.

**How it showed.** A batch's result file got a further column, a totals row or spaces after its commas. A repeat with another wallet's key then exited with 0, overwrote it and paid every row.

**Cause.** The payer was taken from the last cell of the last row. Without an address there, the file counted as one of release 0.2, which names no payer.

**Fix.** At first, the payer was the first row's last address, if that followed the recipient's. [edited-first-row-pays-again](edited-first-row-pays-again.md) replaced that rule.

**Failed attempt.** Finding the column by its name. A tester renamed it, and every row was paid again; a column `taxpayer_id` passed for it.

**Test.** `BatchResultsTest.editedFileStillBelongsToItsPayer`; those three edits failed before the fix.

**Cost.** None.
