# A batch overwrote another wallet's receipt

**Status:** fixed.

**Found by** an independent tester of the Java SDK and the command line.

**How it showed.** Two wallets used one batch id and one `--receipts` directory. The first result file then named a receipt of the second wallet.

**Cause.** A receipt was named by its row's id, which does not depend on the payer.

**Fix.** The name is `ID-PAYER.json`.

**Test.** `WalletRepeatIT.batchesOfTwoWalletsShareAReceiptDirectory`. It failed before the fix.

**Cost.** A script that derived the name must take it from the result file's column `receipt`.
