# `wallet wait` exited with 1 for a paid request

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** A till reused one `--receipt` file. From the second order on, `wait` printed no result.

**Cause.** The [fix for overwritten receipts](receipt-overwritten.md) threw before the result was printed.

**Fix.** `wait` warns, and its exit code stands for the status, as that of `pay` does.

**Tests.** `WalletRepeatIT.waitReportsAPaidRequestAlthoughItsReceiptFileIsTaken`.

**Cost.** The file keeps the earlier receipt.
