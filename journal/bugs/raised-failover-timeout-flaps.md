# An operator that raises `failover_timeout_ms` keeps losing the lead of its idle ledger

**Status:** fixed.

## How it showed

An independent tester of the core and storage found it on real processes. One operator set `failover_timeout_ms` to 2,500 or 5,000, as a runbook advises, and the others kept 800.
Without any fault, its idle ledger changed its leader 6 times in 100 s. Nothing was lost.

## Cause

The setting is the time for which a node waits for a leader, but a quarter of it was also the period of the node's own beacons. A leader skips the beacon after a proposal,
so it was silent for up to half of its own timeout. From about 1,600 ms, that exceeds the members' default.

## Fix

`Timeouts.getPollMicros` is at most 200 ms, a quarter of the default timeout. Nothing changes at or below the default.
With 5,000 ms on one node, the tester's script then counted no leader change, and the operator led in 100 of 100 samples.

Members that lowered their timeout to half the default or less still suspected an idle leader that kept the default. Each heartbeat now states its sender's period, and a member waits for at least three of the leader's.
It caps the claimed period at 200 ms, so a dishonest leader gains at most 600 ms. Nothing changes where all timeouts are equal, or from 600 ms on.

## Cost

A node with a raised timeout sends as many beacons as one with the default. Simulations with a long timeout take other schedules, and no seed or limit of a test was changed.
The idle phase of `tarnwell-lab offline` sends about twice as many messages.

## Test

`MixedTimeoutTest.operatorWithARaisedTimeoutKeepsTheLeadOfItsIdleLedger`, with timeouts from 2,500 to 60,000 ms.

`MixedTimeoutTest.membersWithALoweredTimeoutSuspectNoIdleLeader` was an expected failure, and now runs with 50 to 400 ms.

A reviewer added `FailureDetectorTest.claimedBeaconPeriodDelaysNoSuspicion`, since no test covered the cap.
