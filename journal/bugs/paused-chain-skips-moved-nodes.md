# A chain that was paused after its start skipped moved nodes

**Status:** fixed.

**Found by** a reading of [the fix for moved nodes](skip-file-skips-moved-nodes.md). A developer and an independent tester of the core each repeated it on real processes.

**How it showed.** A restored chain with a skip file was paused for 6 s just after its start. The three moved nodes reached it half a second after the pause, when it had already skipped them. It signed a second branch.

**Cause.** The 5 s for their answers passed on the monotonic clock, also while the chain could take no answer.

**Fix.** The chain counts 20 ticks of its own loop, so a pause or a long replay uses one. The count restarts after recovered blocks, which can name a participant whose answers were refused.

**Cost.** A start with an earlier skip file ends 5 s after the last recovered block, not after the start.

**Test.** `ChainRecoveryTest.pauseOfTheChainDoesNotShortenTheTimeoutOfAMovedNode`.
