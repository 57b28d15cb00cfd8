# False chain heights delayed a node that could not reach the chain

**Status:** fixed

**How it showed.** A [review of the replication](../replication-review.md) found it. With 100 registered keys that claimed a higher chain height and sent no block, such a node lagged 8 blocks in the simulator. That could cost it the lead. It was not tried on real processes.

**Cause.** The node asked one peer per tick for blocks, so each false claim delayed it by a tick.

**Fix.** A request that is repeated for the same height goes to twice as many peers, so the delay is logarithmic in the number of claims. Preferring known peers was rejected, because a node that has just been drawn knows none.

**Cost.** A node whose peers answer slowly receives the same 8 blocks from several. A peer that keeps claiming a false height gets a request per tick.

**Test.** `FloodScenariosTest.falseChainHeightsDoNotDelayRelayedBlocks` failed before the fix.
