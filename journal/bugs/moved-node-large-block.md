# A block of over 256 KiB made a restored chain skip moved nodes

**Status:** fixed.

**Found by** a developer, as a cost of [the signed answers](chain-waits-for-moved-node.md). It was taken for a wait.

**How it showed.** On real processes, three nodes had moved, and a block after the backup listed 9,000 auditors. With a skip file for the dead fourth node, the chain signed a second branch.

**Cause.** The block travelled with the signed height, and the chain refused the whole request for its size. So it never learned that those nodes ran.

**Fix.** A node first sends its height alone. While the chain waits, it takes a binary answer of up to 16 MiB, and decodes the block only after it has checked the node's signature.

**Cost.** One more request per series of answers. The limit is ten times the largest transactions of a default block; above it, or if an upload takes over 30 s, the chain waits for the node's published address.

**Test.** `ChainRecoveryTest.movedNodeSuppliesABlockAboveTheBodyLimitOfOtherRequests`.
