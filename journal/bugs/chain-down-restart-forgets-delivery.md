# A source that restarts during a chain outage stops delivering earlier debits

**Status:** fixed.

## How it showed

An independent tester of recorded histories found a payment that stayed debited and not credited until the chain returned. It takes a delivery that is
still open when the source's participants take their snapshots, and a restart of all of them.

## Cause

A node learns where a channel's head is proven by executing that update. A restart replays only the updates after the snapshot. The ledger proves all
open heads again in its first update of each block, which hid the gap unless the chain was down.

## Fix

With each snapshot, a node stores the locations of the unacknowledged heads in a new table. At start it reads their results from its log, so a location that
a rollback has outdated does no harm. A store without the row behaves as before until its next snapshot.

Searching the log backwards needs no table, but takes time in proportion to the outage. Proving the heads more often would change the ledger's rules.

## Test

`RestartedSourceTest`, which timed out before the fix. The tester's script, a rolling restart during a chain outage, now passes.

## Cost

One row per snapshot, and one read per open channel at start.
