# A payout hid its slot fee

**Found by** a tester's script `withdrawal-hides-slot-fee`.

**How it showed.** 200 withdrawals of 50,000 all reported `fee: 0`, while about 50 accounts received 500 less.

**Cause.** The chain burned the fee without a record, and its `Payout` fact has only `paid`.

**Fix.** From format 5 the chain stores each fee above 0, and signs it in a new fact, `PayoutStatus`, since released SDKs refuse a new field. Both SDKs, the command line and the gateway report it as `slot_fee`.

**Cost.** A row in the chain's archive per charged payout. A new client needs a chain of format 5 to finish a withdrawal. Histories and statements show the ledger's entry, which cannot know the fee.

**Tests.** `BlockSpaceTest.paysALargerWithdrawalInTheNextBlockAndChargesTheFloodOfItsLedger`, `WithdrawalTest.submitsItsProofAndResumes`.

The web page shows it in an expanded withdrawal: `wallet-history.ts`, "a withdrawal shows the slot fee that the chain has kept".
