# A freeze can resume with a majority that is down

**Status:** open.

## How it shows

A reviewer read it in the code, and a test of the chain's state machine repeats it; it was not run on real processes. The documents said that only a whole redraw can do this.
Of 3 members, one dies while another's seat is being redrawn after its resignation. The freeze ends with both seats redrawn. If both drawn operators are down, and not yet marked
absent, the new epoch can neither commit nor freeze. The chain redraws their seats, but nobody can sign the handover. The ledger stalls until one of the two returns, and loses nothing.

## Why it is open

No fix was built. A minority's reports cannot end the epoch, since they do not prove that it committed nothing. The chain would have to keep the window open until a majority of the
next seats has proved its presence. It draws the seats and closes the window in one block, so deferring the window, which needs no new rule, comes too early. The rule needs a new
block version, must split a whole redraw from the resumption, and adds a block to those freezes. That was too large a change to test in the time left.

## Test

`SeatTest.freezeResumesWithARunningMajority` is marked as expected to fail.
