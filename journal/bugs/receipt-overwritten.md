# `--receipt` overwrote another payment's receipt

**Status:** fixed.

**Found by** a review of the code.

**How it showed.** A second payment with the same `--receipt` replaced the first one's proof.

**Cause.** The check accepted any file that was a receipt.

**Fix.** A paying command refuses, before it sends, a file whose debit cannot be that of this payment. Every command compares the debits before it writes.

**Test.** `WalletRepeatIT.receiptOfAnotherPaymentIsNotOverwritten`. It failed before the fix.

**Cost.** A script that reuses one path for different payments must remove the file first.
