# A node of 0.3.0 at another operator's address let a restored chain fork

**Status:** fixed.

**Found by** a developer, as the remainder of [a fix](bug-other-node-answers-chain-recovery.md).

**How it showed.** On real processes, only the stopped node 3 held the newest blocks, and its API port led to node 2 of release 0.3.0. The restored chain signed a second branch.

**Cause.** A node of 0.3.0 ignores the key that the chain names in `/health`, and the chain could not tell its answer from a checked one.

**Fix.** A node repeats the key that it has checked in a response header. Without the header, `HeightQuery` requires the operator's id in `/v1/status`, and a block with this chain's signature.

**Rejected.** Requiring the header would stop every chain that is upgraded before its nodes.

**Cost.** Two more requests for a node of 0.3.0. One that holds no block has no id, so the chain waits until it is upgraded or skipped.

**Test.** In `RecoveryIdentityTest`: `otherNodeOfThePreviousReleaseEndsNoWait`, `legacyNodeOfAnotherNetworkEndsNoWait` and `namedLegacyNodeEndsTheWaitAfterAReboot`.
