# A node of 0.3.0 at another operator's address let a restored chain fork

**Status:** fixed.

**Found by** a developer, as the remainder of [a fix](other-node-answers-chain-recovery.md).

**How it showed.** On real processes, only the stopped node 3 held the newest blocks, and its API port led to node 2 of release 0.3.0. The restored chain signed a second branch.

**Cause.** A node of 0.3.0 ignores the key that the chain names in `/health`, and the chain could not tell its answer from a checked one.

**Fix.** A node repeats the key that it has checked in a response header. An answer without it does not end a wait for every participant.

**Failed attempt.** Identifying an old node by `/v1/status` and one of its blocks worked, but such a node still [hides its replaced stores](old-node-hides-replaced-blocks.md).

**Cost.** That of the other fix: the chain waits until each node of 0.3.0 is upgraded or skipped.

**Test.** In `RecoveryIdentityTest`: `otherNodeOfThePreviousReleaseEndsNoWait` and `legacyNodeOfAnotherNetworkEndsNoWait`.
