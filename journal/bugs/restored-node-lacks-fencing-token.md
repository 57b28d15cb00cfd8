# Restored nodes let a chain on its former host fork

**Status:** fixed.

**Found by** an independent tester of [the fencing token](chain-returns-to-former-host.md).

**How it showed.** The chain ran on another host. Two of four nodes were restored into empty directories, and only they ran when the chain returned to its first host. It signed a second block at a published height.

**Cause.** A backup holds no token, and a node that had lost its token answered like one that had never seen another host.

**Fix.** A node without a token shows `FencingToken.LOST` until it has reached the chain's tip, after which its blocks show the other host. A node with a damaged file shows it until it gets a new token.
The chain takes such a node's blocks, but does not count it toward the half that a restart needs. The value is unsigned: a node that sends it falsely gains no more than by silence.

**Rejected.** A token in the backup leaves every older backup, and every empty disk, open. Counting only nodes with a token excludes each operator that joined after the last reboot.

**Cost.** A restart waits until half of the participants answer without those nodes, or all answer.

**Limit.** A disk that was rolled back without a restore looks intact, as does a node that caught up with the other host before its first block.

**Tests.** `ChainRecoveryTest.restoredNodeWithoutAFencingTokenDoesNotCountTowardHalf` and `nodeWithADamagedFencingTokenCountsOnceEveryParticipantAnswers`.
