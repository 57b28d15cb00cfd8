# A rolling start during a chain outage can freeze a ledger

**Status:** open. It is what remains of [the freeze after an old block](relayed-old-block-freezes-ledger.md).

**Found by** an independent tester of that fix.

**How it shows.** Three members of 5 stop, then the other nodes a block apart, and the chain last. The nodes start in the same order and at the same rate. The ledger is frozen until the chain returns. Nothing is lost.

**Cause.** Each node relays one more old block when it starts. `ChainLiveness` takes three that arrive at the chain's rate for a running chain, so the first members accuse a stall.

**What was tried.** Without that rule the test passes. But the rule is the only one for members that have had no access to the chain since their start, who could then never freeze a stalled ledger.
Their clocks cannot replace it, since those may be wrong. A relaying peer could state that it follows the chain, which needs a new message, and was not built.

**Test.** `RelayedBlockTest.rollingStartCausesNoFreezeDuringAChainOutage` is marked as expected to fail.
