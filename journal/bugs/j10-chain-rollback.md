# A chain on a rolled-back disk signed a second branch

**Status:** fixed.

**Found by** the chain's developers, as a known limit (chain-recovery.md). Reproduced on real processes: stop the network, write
older content into the store's files, and start the chain before the nodes. It signed other blocks at published heights. It did the same
with 4 of 6 nodes up, when only the other two held the newer blocks.

**Cause.** The chain recognized a copy by inode numbers and a change time, and otherwise gave the nodes 2 s. A rollback of the disk
keeps both. The same test had a false positive: `chmod -R` or `chown -R` made the chain wait for every node.

## Options

Nothing on a disk tells a rollback from a restart, so the first idea was one rule for every start.

| Rule | Why not |
| --- | --- |
| Wait for every participant | A vanished operator is deposed only by blocks, so each crash of the chain would need a person, and any operator could force that by not answering. `PayoutIT` restarts the chain without an operator. |
| Wait for a majority | The newest blocks can be on a minority, as in the second reproduction. |
| Have a quorum record each height before it is signed | Exact for honest nodes, but a new protocol and a new stored row, and the chain would stop whenever too many nodes are down. |
| **Wait for every participant, unless the host's memory vouches for the store** | Chosen. |

## Fix

`TipMarker` keeps the hash of the last published block in `/dev/shm`. It is written after the block is durable and before it is published.
It outlives the process, and no backup or disk snapshot contains it. A store whose tip or tip's parent has that hash holds every block that this
host published. Any other start erases the marker, so that a partly recovered store stays untrusted, and waits for every participant.
The comparison of inodes is deleted. The marker belongs to the key and not the directory, so a copy that ran on the same host is noticed.

The marker cannot know that the chain ran on another host meanwhile, so even a matching store waits for half of the participants, [who know](chain-returns-to-former-host.md).

The same mistake elsewhere: `genesis` wrote `skip-unreachable-nodes` into the chain's directory, so a second copy of that directory signed
block 1 again. It no longer does. The chain now sees the file while it waits, so one creates it after reading which nodes are missing.

**Tests.** `ChainRecoveryTest`: `olderContentInTheOriginalFilesWaitsForEveryNode`, `currentDirectoryWaitsForHalfOfTheNodes`,
`changedFileModesDoNotMakeTheChainWaitForAnAbsentNode` and `skipFileLiftsTheWaitOfARunningChain` failed before. Both reproductions now end with one branch.

## Cost

- A restart of the process goes on with up to half of the participants gone, so their ledgers are still taken over. With more gone it needs the skip file.
- After a reboot, or in a new container, one silent or lying participant stops the chain until it answers or the skip file is created. A reboot and a
  rollback are indistinguishable, so the chain waits. Payments go on, and `TarnwellChainRecovering` fires.
- A network from `genesis` signs its first block once every node has answered.

## What remains

- A block that reached no node, or only nodes that were [skipped](skipped-node-holds-last-blocks.md), were [rolled back too](chain-forks-after-joint-rollback.md) or hide it, is lost with the chain's disk. A [wiped node](wiped-node-ends-chain-wait.md) must be skipped.
- A resumed snapshot of a running chain's memory passes through no start. It is a second chain with the same key.
