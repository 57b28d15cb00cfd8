# Payments lock the funds of the destination's operator (J21)

**Status:** open. It is a cost of the design.

**How it shows.** The [protocol review](protocol-review.md) found it. A payment of 9,000 to a ledger with a liquidity of 3,000 is refunded with its fee. The operator's node then moves 7,500 from its account into the ledger,
so that a repeat fits. A completed payment makes it post up to 250% of the peak net position. A large one empties the account, and the node then passes its turn in lotteries.

The money stays the operator's. It can release what a refund caused after 30 blocks, and the rest as the peak decays, by half in 700 blocks.

**Why it stays.** Reserves must cover a credit before the pool has paid for it, so somebody advances the amount. The top-up after a refund is what makes a repeat succeed two blocks later, which is a promise too,
and the node cannot tell a payer that will repeat from one that will not. A fee for refunded payments would change the ledger's rules and their replay. Keeping one stake in the account would refund payments that now succeed,
and only the chain knows the balance: blocks list none. The account's balance is the operator's limit on what its node may post.

**Test.** `HonestOperatorPenaltyTest.refundedPaymentLocksNoFundsOfTheDestinationsOperator` is marked as expected to fail.
