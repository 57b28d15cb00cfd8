# A member that caught up first lost the evidence of an equivocation

**Status:** fixed.

## How it showed

`TrimmedEvidenceTest.equivocatorIsConvictedAfterALongPartition` failed once [members probed each other](../dead-minority-outage.md). No payment was at risk; the operator kept its stake.

## Cause

One member holds a conflicting proposal through a partition of over 30 blocks. The others keep the signature of the committed proposal for it, but serve that update without it.
So the conviction needed the member's next vote or heartbeat to leave before it caught up. A probe's answer made it catch up 70 ms earlier.

## Fix

A member that abandons a fork sends the others that fork's proposal, which they compare with their own.

## Test

The test above, unchanged.
