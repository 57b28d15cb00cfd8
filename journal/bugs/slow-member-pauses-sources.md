# One slow member makes a busy ledger pause its sources for longer than it needs

**Status:** fixed

## How it shows

In the [national run](../earlier-national-runs.md#the-late-transfers), one of ledger 5's five members lost half of its CPU at the peak, and 76,168 transfers to that ledger ended over 3 blocks after their submission.
They waited undebited while their sources were paused, and so answered `DESTINATION_UNAVAILABLE`. No record shows one that was late from its debit.

## Cause

1. A commit waits for every member until a timeout. So a slow member delays the commits, and credits queue at the leader.
2. `CommitWindow.computePauseMicros` then pauses all sources for twice the execution time of the queued credits, or for their estimated commit time.
3. The clients' backlog arrives as a burst after the pause, and causes the next one. The ledger now completes less than it is offered, and less than its slowest member can execute.

In the simulator, 50 transfers/s go for 9 blocks to a ledger whose machines execute 100/s. Each row is one run of seed 1.

| member | code | longest wait from the submission | from the debited attempt |
| --- | --- | --- | --- |
| As fast as the others | As released | 0.2 s | 0.2 s |
| At half speed | As released | **44.1 s** | 1.9 s |
| At half speed | Without the pacer's back pressure (`77e212ca`) | **41.2 s** | 1.7 s |
| At half speed | A pause of once the execution time | 5.0 s | 4.1 s |
| At half speed | No pause | 11.2 s | 11.2 s |
| Dead | As released | 19.9 s | 0.8 s |

So the pacing is not the cause, and bypassing the member would be only a partial fix. With equal members and 70% of the capacity, the pauses alone gave a wait of 34.9 s after 7 blocks.
That separates this bug from [a load above the capacity](j25-backlog-beyond-capacity.md).

## Fix

A rate per source replaces the pause, and the commit window follows the measured rate: [flow-control.md](../flow-control.md).

## Test

`SlowDestinationTest.transfersEndInTimeAlthoughOneMemberOfTheDestinationRunsAtHalfSpeed` failed before, and so did all of `HotDestinationTest`.
`quorumOfEqualMembersSustainsTheLoad` is the control.

A tester's script, `slow-member-late-transfers`, showed it once on real processes.
