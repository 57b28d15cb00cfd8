# After a late repair, the peer's messages waited for up to 16 blocks

**Status:** fixed.

**Found by** the simulator's `Atomicity` check, in a new test of a repair that waits for headroom.

**How it showed.** A refund was still open 3 blocks after the channel's release.

**Cause.** A replica dropped deliveries while the channel was held, and gave up its pulls after 3 blocks. The source sends its next notice only every 16.

**Fix.** A delivery or notice for a held channel stays expected, and is pulled after the release.

**Test.** `RepairHeadroomTest`.
