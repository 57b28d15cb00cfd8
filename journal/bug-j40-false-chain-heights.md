# False chain heights delay a node that cannot reach the chain

**Status:** open

## How it shows

A [review of the replication](replication-review.md) found it. Such a node asks one peer per tick for blocks, among all that claim a higher height. With 100 registered keys that claim one and send nothing, it lagged 8 blocks in the simulator.
That can cost it the lead, but not its stake.

## Why it is not fixed

Not attempted yet. Preferring known peers does not help a node that has just been drawn.

## Test

`FloodScenariosTest.falseChainHeightsDoNotDelayRelayedBlocks` is marked as expected to fail.
