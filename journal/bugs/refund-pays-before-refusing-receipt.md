# `wallet refund` paid before it refused another refund's receipt file

**Status:** fixed.

**Found by** an independent tester of clients.

**How it showed.** With the `--receipt` file of a refund whose payment had the same id but another payer, or an id that differed in the last byte, the command paid and then warned that it had saved no receipt. The file stayed intact.

**Cause.** The check ignored the payer, and the last byte, in which a request's id differs from its credit's.

**Fix.** If the file holds a receipt, the command looks the credit up, and compares the wallet, the payer and the whole id.

**Test.** `RefundReceiptIT`, which failed before.

**Cost.** One more lookup if the file holds a receipt. During an outage, another payment's file gives exit code 4 and not 1.
