# Under load, a hung disk cost the operator its stake

**Status:** fixed.

## How it showed

It was a tester's lead from the code, and a developer repeated it on real processes. `fsync` hung in one of six nodes while another imported 200,000 customers.
The node stopped answering `/health`, lost its ledger, and let the deadline of its seized stake pass.

## Cause

With 32 MiB of buffered writes, `RocksStore` blocks the core loop, which also submits the redemptions.

## Fix

`StartupRedeemer` keeps its thread for the node's lifetime. It posts an event to the loop once per block interval, and asks the chain for seized stakes while that event has not run.
In the same run, the stake was then redeemed.

## Cost

One sleeping thread. The node is still silent, so it loses its ledger after `silence_blocks`, and reports `disk_stalled` only until the buffer is full.

## Test

`StartupRedeemerTest.nodeRedeemsASeizedStakeWhileItsLoopIsBlocked` failed before.
