# A restored operator loses its ledger during a chain outage

**Status:** fixed.

**How it showed.** A review of the code suspected it. On `3faaf69` with 1 s blocks: pause the chain, restore and start the operator, and resume the chain
after 45 s. The chain vacated the ledger and seized the stake. With the chain killed instead of paused, the accusations were lost and the operator stayed.

**Cause.** A node with an empty or restored disk sends nothing until it has read the chain's tip, which tells it the epochs that it may have signed in.
The members' silence timer ran on their own clocks, so their accusations were waiting when the chain returned.

**Fix.** The silence timer pauses while no block has arrived for the absence timeout (3 blocks, 8 s at least).

**Test.** `OperatorAbsenceTest.chainOutageIsNoSilenceOfARestoredOperator`.

**Cost.** An operator that vanishes during a chain outage is deposed up to `silence_blocks` after the chain returns, not at once. Others lead meanwhile.
