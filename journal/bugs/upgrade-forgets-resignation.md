# An operator that resigned under 0.3.0 wins a lottery after the upgrade

**Status:** open if the resignation ended over 8,640 blocks before the upgrade, or the operator then still had another ledger. Otherwise fixed.

**Found by** an independent tester of the operator's tools.

**How it showed.** An operator resigned under 0.3.0 and kept its seats, because nobody could replace it. After the upgrade, its node took another ledger and posted a stake.

**Cause.** A node [records a resignation](resigned-operator-wins-lottery-and-forfeits.md) while it applies the block, which 0.3.0 had done without that.

**What is fixed.** Before its first block, a process records the open resignations. If its operator has seats and no stake, it also searches the blocks that it keeps.

**Why the rest stays open.** A node keeps 8,640 blocks, and no other record tells a resigned operator from a deposed one, which must still succeed as the last resort.
Fetching older blocks from the chain was not built.

**Cost.** A deposed operator that still has seats decodes up to 8,640 blocks after each start. That time was not measured.

**Test.** `TransactionSubmitterTest.resignationFromBeforeTheUpgradeCounts`. `resignationFromBeforeTheKeptBlocksCounts` is marked as expected to fail.
