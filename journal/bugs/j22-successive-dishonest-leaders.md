# Successive dishonest leaders keep a transfer open for over 3 blocks

**Status:** open

## How it shows

The simulator found it in seed 3011120, which fails `Atomicity`. In the script, the operator and two members of 5 at each end neither send nor include deliveries, and the recipient is not open.
Both ledgers commit throughout, and the refund is still missing 3.5 blocks after the debit. No money is lost.

## Cause

The waits add up: up to a block for a member's notice, 2 ticks until the pull, a block of progress timeout, and 4 ticks for each further dishonest leader. The refund repeats
most of them. With 7 members, three dishonest successors outlast the stall timeout, so the ledger freezes before an honest one leads, and the next epoch starts with the same order.
A second such stall redraws the quorum.

## Why it is not fixed

[Earlier work](../liveness-seeds.md) shortened the timers of refunds and late credits. With 5 members, six dishonest leaders each get a turn, and with 7 eight. To fit them and two
notices into 30 s, a turn would have to be under 3 s. Honest leaders under load need that long: members cannot tell a queue from censorship, and would change leaders in every overload.
A longer stall timeout for 7 members was considered. It bounds nothing, because a dishonest leader can commit a handover, which also restarts the order.

## Test

`TransferDeadlineTest.refundArrivesInTimeUnderSuccessiveDishonestLeaders` is marked as expected to fail.

**Independent review.** Not accepted as a limit. It bounds leaders that take turns, but not every way to include a delivery.
