# Racing the two paths

## Problem

The unanimity timeout followed the average commit latency, so a steadily slow member was never bypassed. In [the national run](where-the-time-goes.md#the-late-transfers) one member of the busiest ledger signed last in 72% of the updates,
after a median of 157 ms, and the leader requested 15 locks in 476 updates. Four mechanisms patched that timeout: an early fallback, its budget, a probation for cold members, and a growing hold time.
