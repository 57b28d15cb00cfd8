# An operator that reaches only its peers forfeits its stake

**Status:** open.

**How it shows.** A review of the code found it. An operator is deposed for silence, and returns with a route to its peers but none to the chain. It reads the blocks from its peers, and signs a redemption
in each, which never arrives. After 30 blocks its stake is forfeited.

**Cause.** Peers relay blocks, and no transactions.

**Test.** `HonestOperatorPenaltyTest.operatorThatReachesOnlyItsPeersRedeemsItsStake` is marked as expected to fail.
