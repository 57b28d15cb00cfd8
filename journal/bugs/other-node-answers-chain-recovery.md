# Another node at an operator's address let a restored chain fork

**Status:** fixed. [A node of 0.3.0](old-node-answers-for-another.md) needed a second fix.

**Found by** a reviewer, from the code. A developer repeated it on real processes.

**How it showed.** Only node 3 held the newest blocks, and was stopped. Node 2, or a node of another network, listened on its API port. A chain that was restored from a backup signed a second branch, and node 3 then logged `chain_fork`.
With nothing on that port, the chain waited.

**Cause.** The chain took any answer to `/health` at an operator's address for that operator's height.

**Fix.** The request names the network and the node's key, and any other process answers 404. A node that has moved counts by [its signed answer](chain-waits-for-moved-node.md). Both scripts now end without a fork, and the chain still recovers from nodes of 0.3.0.
A block hash is not compared: a node of this network with another hash shows a fork that has already happened.

**Cost.** The chain waits for a node whose address another process holds.

**Test.** `RecoveryIdentityTest.nodeWithAnotherKeyEndsNoWait` and `onlyTheNamedNodeAnswers`, and `NodeIdentityTest`. They failed with each part of the fix removed: the query, its check by a node or the chain, and either comparison.
