# A fork of the chain that members have not seen convicts an honest operator

**Status:** fixed in format 4. A body names the hash of the block at its chain height, and a member that holds another block there neither executes the update nor signs a verdict. The rest of this page describes format 3.

**Found by** a developer, in the simulator, as a limit of [the fix for forks](chain-fork-convicts-honest-nodes.md).

**How it shows.** A ledger's leader and a majority of its members are on different branches, of which one holds a deposit. The members have not received a block of the leader's branch, and convict it.

**Cause.** A node of 0.3.0 neither announces nor compares blocks. No node announced a block above 48 KiB. A recipient also ignores one that is over 10 blocks ahead of it, until the sender repeats it 2 blocks later.

**Fix for large blocks.** A block of any size now precedes the first proposal or page of updates to a peer. Heartbeats still omit it, so it costs one block per recipient of updates and block interval (`TipAnnouncerTest`).

**Why the rest stays open.**

- Members of 0.3.0 sign the verdict whatever they are sent. The chain executes no updates, so it cannot tell that verdict from a true one.
- A leader of 0.3.0 on another branch sends the same bytes as a cheater that invents the deposit. If it is cut off after the proposal, so does all that follows. Any rule convicts both or neither, and the brief requires the cheater's conviction.

**Not built.** Members could request the leader's block, and delay the verdict until an answer or a timeout. That would spare a leader of 0.3.0 that stays reachable. Every cheater could then delay its verdict too, across a view change or a handover, and that risk needs no fork.
A block hash in each header would change the stored format and every client, and 0.3.0 would not write it.

**Test.** `ChainForkVerdictTest.updateOfAnotherBranchIsNeitherExecutedNorConvicted`.
