# Newcomers that miss the former members' counts time an operator's silence from zero

**Status:** open. It is what remains of [J39](j39-redraw-restarts-silence.md), whose developer found it.

**How it shows.** Most of a silent operator's quorum is redrawn. For the next 3 blocks the newcomers are down, still syncing, or cut off from most former members. The operator is then deposed `silence_blocks` after
their arrival. Others lead meanwhile.

**Why it stays.** A newcomer without a majority's counts cannot tell an absence of 20 blocks from one that has just begun. One that was down may have missed the operator's return, so a late count could seize an honest stake.

**Test.** `SilenceCountTest.silentOperatorLosesItsLedgerAlthoughTheCountsAreLost` is marked as expected to fail.

**Independent review.** Not accepted as a limit. It assumes that only members carry the count. A count on the chain is not excluded.
