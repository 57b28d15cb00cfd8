# An operator that reaches only its peers forfeits its stake

**Status:** fixed.

**How it showed.** A review of the code found it. An operator is deposed for silence, and returns with a route to its peers but none to the chain. It reads the blocks from its peers, and signs a redemption
in each, which never arrives. After 30 blocks its stake is forfeited. Real processes showed it with a `chain_url` that nothing answers.

**Cause.** Peers relayed blocks, and no transactions. The redemption is the only one whose loss costs a running node its stake.

**Fix.** Once a redemption has been outstanding for 2 block intervals, the node sends it to one member of that ledger per tick, in turn. It asks that member for blocks too, because a node without a seat
gets no heartbeats. A member submits only the sender's own valid redemption of a seized stake, at most once per tick.

**Test.** `RedemptionRelayTest`.

**Cost.** A new peer message, `RelayRedemption`. A node of 0.3.0 [gets none](old-members-relay-no-redemption.md). A node without a route to the chain
must return 3 blocks before the deadline.
