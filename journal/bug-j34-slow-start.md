# A slow start causes a takeover, and costs seats (J34)

**Status:** open. It is a cost of the design.

**How it shows.** Performance runs showed blameless takeovers around cold starts; their logs were not kept. In the simulator, all nodes restart, and two members of five start 80 s after the others.
Their ledger freezes, and the chain redraws both seats. The operator keeps its ledger and stake, and the late nodes are candidates again once they have proven their presence.

**Why it stays.** A member that starts late looks the same as a dead one, and a ledger that lacks two members of five commits nothing until they are replaced. Nodes already wait 20 s after their own start, and the chain
3 blocks more. A longer wait is a longer outage whenever a machine does not return from a power loss. To avoid it, start all nodes within 20 s, or start the chain last.

**Test.** `HonestOperatorPenaltyTest.slowStartCostsNoSeat` is marked as expected to fail. `slowStartBeforeTheChainsCostsNoSeat` passes.
