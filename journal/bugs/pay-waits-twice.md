# `wallet pay` waited for its timeout twice on a stalled ledger

**Status:** fixed.

**Found by** an independent tester of the fixes.

**How it showed.** After a stall of 35 blocks, the repeat of a paid id took 62 s instead of 0.8 s, and a new payment ended after 121 s instead of 61 s.

**Cause.** The command signed a request only to get its action. Since [the fix for lagging ledgers](lagging-ledger-strands-payment.md), choosing that request's expiry waits for the ledger.

**Fix.** `Wallet.createTransfer` builds the action and checks its fee without an expiry.

**Test.** `LaggingLedgerTest.transferIsCreatedWithoutAHeadOfItsStalledLedger` fails with the command's former logic. The command itself was checked with the tester's script.

**Cost.** None.
