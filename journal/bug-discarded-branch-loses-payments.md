# The repair of a chain fork can lose completed payments

**Status:** open.

**Found by** an independent tester of the operator's tools.

**How it shows.** A ledger commits an update that books a deposit, or belongs to an epoch, of the branch that is later discarded. After the runbook the ledger waits, and its nodes log `discarded_branch`.
Once the administrators move the replaced stores away, it serves without the payments from that update on.
If one of its members is on the kept branch, it can stay stalled instead (1 run with 5 members, observed for 60 s), presumably because that member holds a certificate of a discarded update. Time ran out for a fix and a test of that case.

**Cause.** Every later update descends from one that is invalid on the kept branch, and may spend money that the vault never received.

**What was tried.** Keeping those updates [creates money](bug-fork-runbook-creates-money.md). Nodes now keep all updates before that one, and drop the rest only at the administrators' request. Applying the later requests again would give other receipts, and can fail for lack of funds.

**Further stalls.** An independent tester of the fix stalled the ledger in two more ways, each in 2 of 2 runs: it had paid another ledger on the discarded branch, or one member was repaired after the others.
Presumably a certificate of a discarded update survives in a live store, and [fixes a base that no log reaches](bug-lost-debit-stalls-ledger.md). Neither was traced, and no fix was attempted.

**Test.** `ForkRunbookIT.committedDepositOfTheDiscardedBranchIsNotCredited`, whose last assertion is expected to fail.
