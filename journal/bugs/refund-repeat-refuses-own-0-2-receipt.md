# A repeated refund of release 0.2 refuses its own receipt

**Status:** fixed.

**How it showed.** An independent tester of upgrades made a refund with `--receipt` under 0.2, upgraded, and repeated the command. It exited with 1, because the file was "the receipt of another payment".

**Cause.** The guard against [overwritten receipts](receipt-overwritten.md) recognized a refund by a memo that ends in a nonce. Those of 0.2 have none.

**Fix.** The nonce is optional. The tester's script passes.

**Test.** `OldRefundIT`, which failed before. No cost.
