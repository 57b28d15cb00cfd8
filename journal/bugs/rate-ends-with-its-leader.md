# The sources flood an overloaded ledger after its leader dies

**Status:** open.

## How it shows

The measurements for [j25](j25-backlog-beyond-capacity.md) found it. In `workloads/overload/killed-leader.json` on 32 cores, 207,477 transfers were late, by up to 97 s. All were from or to the hot ledger, whose lead passed to the busiest operator.
Another run still had operations in flight 115 s after the overload. On 12 cores, none was late at 31,500 or 49,500 transfers/s.

## Cause

A [rate](../flow-control.md) ends 1 s after its sender's lead, or 5 s after its last message, whatever the destination has credited. A new leader knows no source until a delivery arrives, and its first update can block it for longer than that.
The sources then debit their clients' whole backlog, up to 24,576 credits per channel. No expiry bounds a debited transfer.
An update takes all waiting credits, so it blocks the leader for even longer, and the members replace that one too.

In the simulator, with a quorum that executes 330 entries/s, the debited and uncredited transfers rose from under 400 to 29,828 within 10 s of a change of the leader, and the members accused it.
The runs on 32 cores have another cause: their channels held at most 59,000 messages, while the new leader refused up to 90,000 `GetCredit` calls a second.

## Test

`HotDestinationTest.sourcesStayWithinTheCapacityAfterTheLeaderDies` is expected to fail.
