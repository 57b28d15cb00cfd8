# A chain that returns to its former host beside skipped nodes forks

**Status:** fixed by [the journal](../block-journal.md), which both hosts share or move (`ChainFinalityContract.returnBesideOnlySkippedNodesSignsNoSecondBlock`). Two file journals are that design's limit. The rest of this page describes format 3.

**Found by** an independent tester of [the fencing token](chain-returns-to-former-host.md).

**How it shows.** The chain starts on another host while two of four nodes are down, and the administrator skips them. It then returns to its first host, without a reboot or a restore, while only those two run. It signs a second block at a published height.

**Cause.** The skipped nodes have heard nothing from the other host.

**Why no fix is possible.** The first host's memory and disk, and every answer that it gets, are the same as after a crash of the chain's process while the other two nodes are down. There the chain must go on.

**Options.** None was built. Requiring more than half fails once three of four are skipped. Waiting for every participant closes it, but then one silent operator stops the chain after each crash, and the skip that ends that wait forks it again.
A return with `tarnwell chain restore` waits for every participant.

**Test.** `ChainRecoveryTest.returnBesideOnlySkippedNodesSignsNoSecondBlock`, expected to fail.
