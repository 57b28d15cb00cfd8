# The sources flood an overloaded ledger after its leader dies

**Status:** open.

## How it shows

The search for the cause of [credit-calls-fall-behind](credit-calls-fall-behind.md) found it, in the simulator. It has not been seen on real processes.

## Cause

A [rate](../flow-control.md) ends 1 s after its sender's lead, or 5 s after its last message, whatever the destination has credited. A new leader knows no source until a delivery arrives, and its first update can block it for longer than that.
The sources then debit their clients' whole backlog, up to 24,576 credits per channel. No expiry bounds a debited transfer.
An update takes all waiting credits, so it blocks the leader for even longer, and the members replace that one too.

In the simulator, with a quorum that executes 330 entries/s, the debited and uncredited transfers rose from under 400 to 29,828 within 10 s of a change of the leader, and the members accused it.

## Fixes considered

None was built. A rate could last while its channel has unacknowledged credits, but up to 511 may wait 12 blocks for an acknowledgement. It could last until a leader replaces it, but it would then refuse payments as an overload during a freeze.

## Test

`HotDestinationTest.sourcesStayWithinTheCapacityAfterTheLeaderDies` is expected to fail.
