# A lottery's winner stays a member of the ledger that it operates

**Status:** open.

## How it shows

It was a lead about the overview, and a developer repeated it on real processes, with 4 operators and with 6. After operator 0 was killed, ledger 0 had operator 2 and members 1, 2 and 3.
The overview is right: the chain's epoch record says the same. A payment completed and the audit passed. But a quorum is promised to consist of other operators.

A winner keeps its seat until its predecessor's seized stake is forfeited or returned. After a resignation, or without a candidate, it keeps it without limit.
If it is dishonest, it then counts among the dishonest members that the quorum tolerates.

## Why it stays open

Redrawing the seat in the block of the succession was tried. A minority that can depose an operator, or an operator that resigns, then gets an honest member's seat redrawn for free.
`CoalitionTest.capturesNoMoreQuorumsThanFreshDraws` failed: honest members lost 220 seats outside whole redraws instead of none, and 9 quorums were captured instead of 5.
Redrawing the whole quorum at each succession was not tried. It would let an operator draw fresh quorums by resigning, without the `opening_fee`.
Where no candidate exists, no rule can fill the seat.

## Test

`SeatTest.successorLeavesItsOwnLedgersQuorum` is marked as expected to fail.
