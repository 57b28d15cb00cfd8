# A rolled-back chain host forked although replaced stores held its blocks

**Status:** fixed. **Found by** a tester's script `rollback-forks-past-replaced-store`: the only holders of the lost blocks returned with damaged stores, and the chain signed second blocks at published heights.

**Cause.** A node answered the starting chain from its live store alone, so it reported height 0 beside a `store-corrupt-*` with the blocks.

**Fix.** Until the chain has confirmed its tip, a node counts and serves the blocks of its replaced stores that carry the chain's signature (`ReplacedBlocks`). The chain recovers them as from any node.

**Cost.** If a replaced store proves a later block but nobody has the next one, the chain asks for a newer backup instead of forking. To abandon a branch, the replaced stores that hold it must leave `data/`.

**What remains.** The chain still forks if no participant of the rolled-back state can read a lost block: its holders were wiped, their newest block is unreadable, or they are convicted or joined in those blocks. etcd prevents that.

**Test.** `ReplacedBlocksTest`.
