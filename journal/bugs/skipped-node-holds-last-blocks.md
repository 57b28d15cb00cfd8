# Skipping the only holder of a block forks the chain

**Status:** fixed by [the journal](../block-journal.md), which holds the blocks whoever is skipped (`ChainFinalityContract.skippingEveryHolderOfABlockSignsNoSecondBlock`). A false skip after the loss of the journal is that design's limit. The rest of this page describes format 3.

**Found by** the chain's developers, as a limit of [the recovery](j10-chain-rollback.md).

**How it shows.** The chain has lost blocks, and the administrator skips every node that holds them, in a live or a replaced store. The chain signs other blocks at those heights.
A file from before the start also skips a moved node that sends no answer for 5 s, such as one of 0.3.0.
The same happens without a skip if no node's disk holds those blocks, and the chain's own copy is lost or unreadable; or if their only holder joined after the backup and sends nothing for 5 s, since the chain cannot know of it. Nor does the chain wait longer for a holder that is convicted, or has no stake and no seat.
If a ledger's update that credits a lost deposit is recovered later, [its honest operator is convicted](unreadable-store-forks-chain.md), because an update names no block hash.

**Cause.** A silent node looks the same whether or not it holds a newer block. Without the skip file the chain waits for it.

**Options.** Without a skip file, one vanished operator would stop a rebooted chain for good, because only blocks depose it.
Leaving a gap in the heights needs a new format, and loses the same transactions. Publishing a block only after most nodes have stored it is a new protocol, and fails as soon as most are skipped.

**Test.** `ChainRecoveryTest.skippingTheOnlyHolderOfABlockSignsNoSecondBlock`, expected to fail.
