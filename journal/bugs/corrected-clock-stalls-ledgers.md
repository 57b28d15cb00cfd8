# One member whose time is ahead after a restart stalls its ledgers during a chain outage

**Status:** fixed.

## How it showed

An independent tester of the fixes restarted one member of 3 during a chain outage, and corrected its clock, which had been 2 minutes slow. After 8 s its ledgers stalled.

## Cause

The [stored lead of the chain's time](chain-clock-ahead-no-leader.md) put that member 2 minutes ahead, so it held every honest update as stale. The simulator showed
the same stall for a host clock that is simply ahead, with no stored lead.

## Fix

A node calls no update stale for its time until it has the chain's time. The bound on the chain height stays.

## Test

`SlowClockTest.memberWhoseTimeIsAheadStallsNoPayment`. Both cases timed out before.

## Cost

A dishonest leader can hold the ledger's time back until the next block, if enough members to commit have restarted since the last one.
