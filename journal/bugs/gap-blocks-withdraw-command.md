# After a permanent gap, the withdraw command timed out

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** Every copy of some old updates was lost, and 3 days passed. `wallet withdraw` without `--id` exited with 4, although the ledger [admits new ids](history-gap-refuses-all-payments.md) then.

**Cause.** The command treated the id that it had just created as a possible repeat. That needs a proof of absence, which no member signs during a gap.

**Fix.** It sends such an id at once, as `wallet pay` does. A chosen id still needs the proof, and so does `Wallet.withdrawFunds`; a Java program passes a new id to `submitAction`.

**Test.** `WalletRepeatIT.withdrawalWithoutAnIdCompletesDuringAGap`, which failed before the fix.

**Cost.** As with a payment, a withdrawal without `--id` is not stored in `KEY.pending`. Repeat an `unknown` one with its id.
