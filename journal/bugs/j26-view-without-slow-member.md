# A leader change under overload stalled a ledger for 10 s

**Status:** fixed

## How it showed

The simulator found it: seed 6057 with `phaseRatio=1` failed `LoadIsNoFault` with a stall accusation. Member 1 led, and held two updates that no other member had yet.
Member 4 was 35 updates behind. The saturated operator took the lead, started its view without the two updates, and nothing committed for 10 s.

## Cause

The new leader asked member 1 for the updates, and gave it a quarter of the failover timeout. The answer arrived after 70 ms, but waited in the leader's own queue.
So the leader excluded member 1 and counted the other four logs as a vote threshold, since a log that is far behind is a prefix of any base. Member 1 had
signed other updates at those heights and could not vote, so the first commit waited for member 4. A suffix that missed the wait for stragglers had the same effect.

## Fix

If the base omits a live member, and reaches the vote threshold only with members that lack over 12 committed updates, the leader waits for half the retry timeout more
and sends beacons. It adopts the omitted member's updates if they arrive meanwhile. The wait runs on the clock that excludes the leader's own pauses.

A wait without a bound was rejected: a dishonest leader can leave one honest member behind, and its accomplice could then hold up every view by sending no suffix.

## Cost

In that situation only, a view starts up to 1.5 s later (1 s with short blocks). A member that answers later than that is still omitted.

## Test

`LaggingMemberViewTest.viewWaitsForASlowMemberIfTheAlternativeIsFarBehind` failed before the fix, for a late suffix and for late updates. The class's other test pins the bound.
Seed 6057 passes with the fix.
