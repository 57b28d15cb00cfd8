# A fork of the chain that members have not seen convicts an honest operator

**Status:** open.

**Found by** a developer, in the simulator, as a limit of [the fix for forks](bug-chain-fork-convicts-honest-nodes.md).

**How it shows.** A ledger's leader and a majority of its members are on different branches, of which one holds a deposit. The members have not received a block of the leader's branch, and convict it.

**Cause.** A node of 0.3.0 neither announces nor compares blocks. No node announces a block above 48 KiB, and a recipient ignores one that is over 10 blocks ahead of it.

**What was tried.** The announcements cover the other cases. Release 0.3.0 cannot be changed, and large blocks would delay heartbeats. A block hash in each header would be a complete fix, but changes the stored format and every client.

**Test.** `ChainForkVerdictTest.unannouncedForkConvictsNobody`, which is expected to fail.
