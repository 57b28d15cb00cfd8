# A stall that redrew the quorum could count towards the next redraw

**Status:** fixed. No release had the bug.

## How it showed

A reviewer of the [wait for the newcomers' presence](redraw-seats-dead-majority.md) read it in the code, and a test of the chain's state machine repeated it.
After a second contested stall, dishonest newcomers stayed silent, and the draws that replaced them seated enough former members again. One more stall, instead of two, then redrew the quorum.

## Cause

The block that closes the window evaluates the stall again. With a vote threshold of the former members seated, it recorded the same stall as a new first one.

## Fix

While the window waits after a redraw, `contestedAt` holds a height within the freeze. The closing block recognizes that, clears it and counts nothing. No format changed.

## Cost

None.

## Test

`RedrawWaitTest.stallThatRedrewTheQuorumDoesNotCountTowardsTheNextRedraw` fails without the fix.
