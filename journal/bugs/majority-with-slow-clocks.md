# A majority whose clocks step back stalls a ledger during a chain outage

**Status:** open. It is what remains of [the restart with a slow clock](restart-with-wrong-clock.md).

## How it shows

While the chain is down, most members of a ledger restart one by one with clocks that have stepped back by over 30 s. They hold the updates that the others proposed meanwhile, and
nothing commits until the chain returns or the clocks are corrected.

## Why it stays

Such members cannot tell a right time from a dishonest leader's future time. A ledger's time never decreases, so signing one would expire every payment request early.
Taking the time from a majority's signatures needs a majority with right clocks.

## Test

`SlowClockTest.majorityWhoseClocksStepBackStallsNoPayment` is marked as expected to fail.

**Independent review.** Not accepted as a limit. The members must not sign a future time, but could sign an update that keeps its parent's time.
