# A member that is paused just after its start takes a late block's time, and refuses updates

**Status:** fixed.

**How it showed.** A developer tried a lead from reading the code, on real processes. A member restarts, and is paused for 34 s before its first new block. The chain sends that block and goes down. When another member of the five stopped,
no payment was answered for the 55 s observed, in 2 of 2 runs. After a pause of 48 s it did not show: the request for blocks times out after 35 s, and its answer is discarded.

**Cause.** The block's timestamp was the member's only sample of the chain's time, and was over 30 s old when it was read. The member then held every update as too far ahead.

**Fix.** A page of blocks gives no sample if it arrives over one interval plus 10 s after the previous page.

The script then passed 4 of 4 runs. With an earlier form of the same rule it failed 1 of 2, on an overloaded machine and without logs. It pays only at the operator, so a moved lead would explain that, but this was not shown.

**Cost.** After a chain outage, a node that has only its host's clock may keep it for one more block.

**Test.** `SlowClockTest.blockThatArrivesDuringAPauseSetsNoClock`.
