# A match of 0.3.0 outlasted the upgrade, and later debits were lost

**Status:** fixed.

**Found by** an independent tester of [the channel comparison](debit-before-divergence-notice.md), which had introduced it.

**How it showed.** A channel diverged under 0.3.0. The source's nodes were upgraded before the destination's. With every node upgraded, a payment of 100 was debited, and neither credited nor refunded. The source reported `serving`.

**Cause.** A member of 0.3.0 cannot compare, and counted as a match. A majority of such matches confirmed the channel until the next freeze or restart.

**Fix.** Such a member counts only while its newest message came from 0.3.0, and confirms nothing. The replica keeps asking until a majority has compared the heads.

**Cost.** Until then, an upgraded replica fetches one certificate a block from each such member, on channels of which either end ever froze. Debits can wait for an upgraded member's first answer.

**Not covered.** A debit is still lost while a majority of the destination's members runs 0.3.0, and until the source receives a message from the upgraded ones. It asks them in every tick, and fetches their certificates in every block.

**Test.** `DivergedChannelTest.legacyMatchEndsWithTheUpgrade`.
On real processes, the tester's script took the payer from 10,000 to 9,899. With the fix no balance changes, and all 8 nodes log `channel_diverged`. On an intact channel, its payments complete throughout the upgrade.
