# `wallet refund` paid before it refused a plain payment's receipt file

**Status:** fixed.

**Found by** an independent tester of the clients, on real processes.

**How it showed.** `--receipt` named the receipt of a plain payment to the payer with the memo `refund ID`. The command paid, and then warned that it had saved no receipt. The file stayed intact.

**Cause.** The check compared the wallet, the payer and the memo, but not the debit's id.

**Fix.** The debit must also have an id of one of that payment's refunds. A refund with such an id and another amount was already refused before paying.

**Test.** `RefundReceiptIT`, which failed before.

**Cost.** None.
