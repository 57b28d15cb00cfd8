# The repair of a chain fork can lose completed payments

**Status:** closed by [the journal](../block-journal.md): its trigger no longer forks the chain, and the repair is deleted (`ChainJournalIT`). The rest of this page describes format 3.

**Found by** an independent tester of the operator's tools.

**How it shows.** A ledger commits an update that books a deposit, or belongs to an epoch, of the branch that is later discarded. After the runbook the ledger waits, and its nodes log `discarded_branch`.
Once the administrators move the replaced stores away, it serves without the payments from that update on.

**Cause.** Every later update descends from one that is invalid on the kept branch, and may spend money that the vault never received.

**Why no fix is possible.** An account holds 40. On one branch it deposits them into a wallet, which pays them to A. On the other it deposits them into another ledger's wallet, which pays them to B. No signer of either payment sees the other branch, so both complete.
A repair that keeps both creates 40, and any other loses a completed payment. An epoch does the same: two branches can give one ledger to disjoint quorums, which spend one balance twice.

**What was tried.** Keeping those updates [creates money](fork-runbook-creates-money.md). Nodes now keep all updates before that one, and drop the rest only at the administrators' request.
Payments that did not need the deposit could be applied again, but that was not built: the wallets' histories would lose the acknowledged deposit and change their hashes, and so break the same promise.

## Stalls

The ledger stays stalled after the runbook if a certificate of a discarded update survives in a live store. It reaches the report window, and [fixes a base that no log reaches](lost-debit-stalls-ledger.md).

| The certificate's holder | Test in `ForkRunbookIT` |
| --- | --- |
| A member on the kept branch | `ledgerWithAMemberOnTheKeptBranchResumes` |
| A ledger that credited a later debit | `ledgerThatPaidAnotherOnTheDiscardedBranchResumes` |
| Repaired members, who got it from one that was repaired later | `ledgerWithALateRepairResumes` |

The ledger cannot resume at that base, which is invalid on the kept branch. Below it, it voids certified payments, and in the second case creates money: the test's payee holds 930 from a wallet that would hold 900 again.
A certificate names no block, so its holder cannot tell it from the last proof of a valid payment. No override was built, because it would turn the stall into that loss. The runbook avoids the third case: it stops every node of the branch before it starts any.

**Tests.** Those three, and the last check of `ForkRunbookIT.committedDepositOfTheDiscardedBranchIsNotCredited`, are expected to fail.
