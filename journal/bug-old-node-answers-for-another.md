# A node of 0.3.0 at another operator's address can let a restored chain fork

**Status:** open. Time ran out.

**Found by** a developer, as the remainder of [a fix](bug-other-node-answers-chain-recovery.md). It was shown with a mock node only.

**Cause.** A node of 0.3.0 ignores the key that the chain names in `/health`, so the chain takes its height for that of the address's owner. The chain forks if that owner is down and alone holds the newest blocks.

**Options.** Requiring a proof of identity would stop a chain that is upgraded before its nodes. Further requests for `/v1/status` and the node's newest block would show its operator id and network, unless it has read no block.

**Test.** `RecoveryIdentityTest.otherNodeOfThePreviousReleaseEndsNoWait`, expected to fail.
