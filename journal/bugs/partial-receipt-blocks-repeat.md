# A partly written receipt made every repeat of a payment exit with 1

**Status:** fixed.

**Found by** an independent tester of the clients, on real processes.

**How it showed.** `pay --receipt` on a nearly full disk paid, warned and left a truncated file. The repeat, and `status --receipt`, then refused that file as "not a receipt".

**Cause.** `--receipt` overwrites only an empty file or the same payment's receipt.

**Fix.** A failed write empties the file. A rename of a temporary file was rejected, because the path may be a link, a pipe or a device.
A batch's receipts are overwritten without a check, so they never had this bug.

**Test.** `OutageIT.failedWriteOfAReceiptBlocksNoRepeat`, which failed before the fix.

**Cost.** None.
