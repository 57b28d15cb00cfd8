# A backlog of withdrawals kept a node's freezes off the chain

**Status:** fixed.

**Found by** an independent tester of recorded histories. With 250 unpaid withdrawals on each ledger and 50 ms to the chain, ledgers that lost two members stayed stalled,
payments were refunded for lack of headroom, and two ledgers got hardly any payouts.

**Cause.** All of a node's transactions shared one queue of 256 that dropped its oldest entry, and each replica adds 64 payouts after every block. The chain's priorities never saw what was dropped.

**Fix.** Payouts have their own connection, with a queue per ledger. Everything else has a queue per kind on the other connection. The queues of a connection take turns, and a full one drops only its own oldest entry.
A longer single queue would not do, because a freeze would still wait a round trip for each payout ahead of it.

**Test.** `TransactionSubmissionTest`; all three cases failed before. In the tester's script the ledger now resumes after 6 blocks, and no payment is refunded.

**Cost.** A second connection from a node to the chain while it has payouts.
