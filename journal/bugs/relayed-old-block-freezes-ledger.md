# An old block from a peer froze a ledger during a chain outage

**Status:** fixed

**Found by** an independent tester of the core.

**How it showed.** A majority of the members stopped one block before the other nodes and the chain, and started before them. The chain and one member stayed down. The ledger froze, and completed no payment until the chain returned. No money was lost.

**Cause.** Three rules took a higher block height as proof that the chain runs: the stall accusation, the [proposal floor](restarts-beside-dead-member-leave-no-leader.md) and the silence timer. The members fetched the block that they had missed, kept their floors, and accused the stall that followed.

**Fix.** All three now ask `ChainLiveness`. A block counts if it is at most 2 intervals old by a clock that follows the chain's. Otherwise it counts if it is the third in a row to arrive at the chain's own rate.

**Discarded attempt.** Comparing the timestamp with the process's start needs the machine's clock. One that is behind would keep the bug, and one that is ahead would prevent every freeze.

**Cost.** A member that has had no access to the chain since its start accuses a stall only after three relayed blocks, instead of one. It may drop its proposal floor just before the third.

**Unchanged.** Each start of a member still runs the silence timer for up to the absence timeout without a block. A chain that stops just after a block can still leave a stalled ledger frozen.

**Test.** `RelayedBlockTest`.
