# A chain that returned to its former host forked

**Status:** fixed.

**Found by** the chain's developers, as a limit of [the tip marker](j10-chain-rollback.md).

**How it showed.** The chain ran on another host, and was then started from its old directory on the first, without a reboot or a restore. Half of the participants answered, and none of them held a block of the other host. The chain signed a second branch.

**Cause.** The first host's marker still matched its store, so the start looked like a restart of the process.

**Fix.** The other host signs only after every participant has answered, so every participant can remember it. A start without a matching marker signs a `FencingToken`, whose generation exceeds every one that the nodes show and is at least the wall clock. A node syncs the token to `chain-fencing-token` before it answers, and repeats it in later answers. The marker holds its host's generation. A start that sees a higher one erases the marker, and waits for every participant.

The token is signed, so a node cannot invent one to make each restart wait. It is outside the store, so a restore in place keeps it.

**Rejected.** Waiting for every participant at each start lets any silent operator stop the chain after each crash. An expiry of the marker leaves every shorter absence open.

**Cost.** Two syncs on each node's core thread per such start. A node that cannot write the file does not answer. A start on another host that was aborted makes the next restart on the first wait for every participant.

**Limit.** One answering node with the token suffices. None has it only if the whole answering half was [skipped](skipped-nodes-lack-fencing-token.md) by the other host, had its disks rolled back without a restore, or lies. A [restored node](restored-node-lacks-fencing-token.md) without a token does not count. The chain skips a node of 0.3.0 only at the administrator's request.

**Tests.** `ChainRecoveryTest`: `returnToAFormerHostSignsNoSecondBlock`, `movedNodeTellsAFormerHostAboutTheOtherHost`, `forgedFencingTokenIsNeitherStoredNorBelieved` and `damagedFencingTokenFileIsReplacedByTheNextRecovery`. On real processes, with a second `/dev/shm` as the other host, the chain signed a second block before the fix, and waited with it.
