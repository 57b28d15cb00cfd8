# An operator that resigned under 0.3.0 wins a lottery after the upgrade

**Status:** fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** An operator resigned under 0.3.0 and kept its seats, because nobody could replace it. After the upgrade, its node took another ledger and posted a stake.

**Cause.** A node [records a resignation](resigned-operator-wins-lottery-and-forfeits.md) while it applies the block, which 0.3.0 had done without that.

**Fix.** Before its first block, a process records the open resignations. If its operator has seats and no stake, it also searches the blocks that it keeps.

A node keeps 8,640 blocks. For the earlier ones, `ResignationSearch` reads the chain's checkpoints, each of which lists the resignations of its range. The node neither accepts nor passes a turn while a request is open, unless one has failed.
So a vacancy in the block of a failed request can still go to a resigned operator; waiting for a chain that has no such checkpoint would keep a deposed operator from succeeding as the last resort.

**Cost.** A deposed operator that still has seats decodes up to 8,640 blocks after each start, and reads about 1 MiB per 2,048 earlier epochs. That time was not measured.

**Test.** `TransactionSubmitterTest.resignationFromBeforeTheUpgradeCounts`, and `resignationFromBeforeTheKeptBlocksCounts`, which was an expected failure.
