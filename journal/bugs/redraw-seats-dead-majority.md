# A freeze could resume with a majority that is down

**Status:** fixed.

## How it showed

A reviewer read it in the code, and a test of the chain's state machine repeated it. Of 3 members, one dies while another's seat is being redrawn after its resignation.
The freeze ends with both seats redrawn. If both drawn operators are down, and not yet marked absent, the new epoch can neither commit nor freeze.
The ledger stalled until one of the two returned, and lost nothing. The whole redraw after a second contested stall could do the same.

## Cause

The chain drew the seats and started their epoch in one block. It asked the newcomers for their presence only afterwards, when their replacement needed their own signatures.

## Fix

A window that is due stays open until a majority of the next seats has reported or proved its presence during the freeze. The chain starts the usual removal of the
others, and draws again for those that stay silent for 3 blocks. No running operator loses a seat by it. If no removal is left to wait for, because no candidate exists, the window closes.

Deferring the window in the block's `deferredLedgers` was rejected: that is decided before the draw. The rule needs no new block version either. A replayed block that lists a
ledger's outcome skips the wait, and every earlier block with a due window lists one.

## Cost

A freeze that redraws a majority of the seats lasts one block longer, or 3 more for each draw whose dead members the quorum needs. A chain of 0.3.0 cannot replay a block in which a window
waited; its nodes execute no blocks. A majority that dies after its presence still stalls the ledger, as in any other epoch.

## Test

`SeatTest.freezeResumesWithARunningMajority`, `wholeRedrawReplacesOnlyTheDrawnOperatorsThatAreDown` and `replaysABlockThatRedrawsAndResumesAtOnce`.
`RedrawWaitTest` replays two such chains that release 0.3.0 wrote. It also bounds the wait: a silent operator adds at most 3 blocks to a freeze, once, and unseats no honest newcomer.
