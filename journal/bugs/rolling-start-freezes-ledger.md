# A rolling start during a chain outage can freeze a ledger

**Status:** fixed. It was what remained of [the freeze after an old block](relayed-old-block-freezes-ledger.md).

**Found by** an independent tester of that fix.

**How it shows.** Three members of 5 stop, then the other nodes a block apart, and the chain last. The nodes start in the same order and at the same rate. The ledger is frozen until the chain returns. Nothing is lost.

**Cause.** Each node relays one more old block when it starts. `ChainLiveness` takes three that arrive at the chain's rate for a running chain, so the first members accuse a stall.

**What was tried.** Without that rule the test passes. But the rule is the only one for members that have had no access to the chain since their start, who could then never freeze a stalled ledger.
Their clocks cannot replace it, since those may be wrong.

**Fix.** Each heartbeat states how long ago its sender read the tip from the chain itself. The rule applies only while this node or a peer has done so within 2 blocks. No node passes on another's statement, so none can circulate.
A ledger none of whose participants reaches the chain could not submit a freeze anyway. A dishonest peer can claim access, which restores the earlier behavior and no more.

**Test.** `RelayedBlockTest.rollingStartCausesNoFreezeDuringAChainOutage`, which was an expected failure. `membersWithoutChainAccessFreezeAStalledLedger` still passes.
