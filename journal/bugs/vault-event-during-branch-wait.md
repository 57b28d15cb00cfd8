# A vault event during the wait for a longer discarded branch loses payments

**Status:** closed by [the journal](../block-journal.md): its trigger no longer forks the chain, and the repair is deleted (`ChainJournalIT`). The rest of this page describes format 3.

**Found by** an independent tester of the fixes for chain forks.

**How it shows.** A ledger completes a payment on a discarded branch that is longer than the kept one, and holds no deposit or epoch of that ledger. While the ledger [waits for that height](longer-discarded-branch-forfeits-stake.md), its operator runs `liquidity add`.
The nodes then log `discarded_branch`, and after step 5 of the runbook the payee's balance is 0. Without that command the payment survives. `wallet deposit` did not cause it in two runs, because it first waits for the ledger's members.

**Cause.** An update books every vault event up to the block that it names. The certified updates name blocks that the kept branch has yet to sign, so an event in one of those makes them invalid, [as one on the discarded branch does](discarded-branch-loses-payments.md).

**Options.** Showing those updates anyway does not help: every member that executes them books the event, and computes other hashes.
The chain would have to defer that ledger's deposits, liquidity and draws up to the discarded tip. It does not know that height: the nodes report only branches that were signed later than its own. That needs a new message, and state that survives the chain's restarts.
Even then, an event that the kept branch signed before the repair has the same effect.

**Test.** `ForkRunbookIT.paymentOnALongerDiscardedBranchSurvivesAVaultEvent`, expected to fail.
