# Payments lock the funds of the destination's operator (J21)

**Status:** open. It is a cost of the design. A refunded payment that the account cannot cover [no longer moves anything](refund-empties-operator-account.md).

**How it shows.** The [protocol review](../protocol-review.md) found it. A payment of 9,000 to a ledger with a liquidity of 3,000 is refunded with its fee. The operator's node then moves 7,500 from its account into the ledger,
so that a repeat fits. A completed payment makes it post up to 250% of the peak net position. A large one empties the account, and the node then passes its turn in lotteries.

The money stays the operator's. It can release what a refund caused after 30 blocks, and the rest as the peak decays, by half in 700 blocks.

**Why it stays.** Reserves must cover a credit before the pool has paid for it, so somebody advances the amount. The top-up after a refund is what makes a repeat succeed two blocks later, which is a promise too,
and the node cannot tell a payer that will repeat from one that will not. A fee for refunded payments would change the ledger's rules and their replay. Keeping one stake in the account would refund payments that now succeed.
The account's balance is the operator's limit on what its node may post.

**What was tried.** Without the top-up after a refund, the account kept its 7,500, and the repeat two blocks later was refunded. No policy of the node keeps both promises: a run with a repeat and one without are
identical until the repeat arrives, and the ledger refuses a credit above its liquidity at once, so the funds must have moved in both. A top-up only after a second refund costs an outsider one more free payment.

**Test.** `HonestOperatorPenaltyTest.refundedPaymentLocksNoFundsOfTheDestinationsOperator` is marked as expected to fail.

**Independent review.** Not accepted as a limit. The argument covers the node's policies, but not other rules of the ledger, nor the size of the top-up.
