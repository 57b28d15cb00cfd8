# The calls for credits fall behind an overloaded ledger's commits

**Status:** open. The flood of refused calls is fixed, but the transfers are still late.

## How it shows

The measurements for [j25](j25-backlog-beyond-capacity.md) found it. In `workloads/overload/killed-leader.json` on 32 cores, 207,477 transfers were late, by up to 97 s. All were from or to the hot ledger, whose lead passed to the busiest operator.
On 12 cores none was late at 31,500 or 49,500 transfers/s. A run on starved cores, with 90% of the transfers to the hot ledger, had over 1,300 late ones, also between other ledgers, which were not traced.

## Cause

The nodes' metrics show no large backlog of credits. All ledgers' longest channels together held under 60,000 messages in every sample, and under 1,000 at 120 s, when over 300,000 operations were still in flight.
The new leader's core thread was about 90% busy, and the client's share of its pending calls was full. It refused up to 100,000 `GetCredit` calls a second.

1. `GetCredit` had no window, so the Java SDK repeated its whole backlog in random order, and the oldest calls had no priority.
2. Nothing slows a client's debits while its calls for their credits wait. Flow control sees only uncommitted credits, and no expiry bounds a debited transfer.

A late call probably costs more than a timely one, since its proof is read from the store. That was not profiled.

## Partial fix

The Java SDK has a window for `GetCredit` per destination and source. The TypeScript SDK is unchanged. The leader is killed at 52 s, and the overload ends at 75 s.

| measure | before, two runs | after, one run |
| --- | --- | --- |
| Refused `GetCredit` calls at the leader, from 87 to 98 s | 831,000; 949,000 | At most 59,000 |
| Operations in flight at 110 s | 433,000; 471,000 | Under 2,000 |
| Late transfers | Both were stopped at 128 s, before they had drained | About 228,600 |

## Left to try

A new transfer could wait unsigned while the window for its credit is full, and so fail at its signing deadline. That window needs its own history of outages first, or a freeze of the destination would fail payments that must wait.

## Test

`LedgerWindowsTest.refusalLimitsTheCreditCallsOfOneSourceAndTheOldestGoesFirst` covers the window. `PaymentDeadlineTest.paymentBehindABacklogOfCreditCallsEndsInTime` is expected to fail.
