# The runbook for a chain fork credited a discarded deposit

**Status:** fixed.

**Found by** an independent tester of the operator's tools.

**How it showed.** All participants of a ledger were on the discarded branch, which held a deposit of 40. After the runbook, the 40 were both in the wallet and back in the account.
With a restore in step 3, the operator was convicted. With a new epoch in place of the deposit, the ledger served without a completed payment.

**Cause.** A header names a chain height and an epoch number, but no block hash. The nodes recovered the ledger from the replaced stores, and took their updates for those of the kept branch.

**Fix.** At its start a node compares each replaced store's newest block with the live chain. If they differ, or that block is no longer kept, it compares each ledger's vault events and epochs (`DiscardedBranches`).
The store's log then ends before the first update that depends on a difference, and its end counts as unknown (`TruncatedStore`). So the ledger recovers up to there, and waits unless intact members rule out a later commit. The node logs `discarded_branch`.

**Rejected.** Ignoring the whole store loses the history before the fork if all stores were renamed. Truncating at the fork's height loses payments of ledgers for which the branches do not differ.

**Cost.** The wait, which only administrators end, and which [loses the later payments](discarded-branch-loses-payments.md). Its wait for a longer branch [was a bug](longer-discarded-branch-forfeits-stake.md).

**Test.** `ForkRunbookIT.committedDepositOfTheDiscardedBranchIsNotCredited`.
