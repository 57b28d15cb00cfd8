# A descheduled frame withheld all peers' frames for up to 25 turns

**Status:** fixed. **Found by** instrumenting both guards that charge wall time, after [three lost pairs on a contended host](../fifth-format.md#speed).

**Cause.** `PeerScheduler` charged a frame's overrun in wall time, up to 100 ms, and repaid it with 4 ms per turn of the loop. Descheduling prolongs turns too, but only the peers paid for it.
Since the peers share one allowance, votes of light peers waited behind that debt as well.

In `one-ledger` on cores that gave each core thread 9% of the time, frames took 9 to 13 s of wall time for 0.8 to 1.6 s of CPU. Within about 40 s the debt withheld all frames for 6 to 12 s per node,
and a frame that only the shared allowance had deferred waited 60 to 310 ms on average.

**Fix.** The wall time of the other work repays the debt, so the waiting peers get two thirds of the time, whoever was descheduled. With turns of 2 ms nothing changes.

| Option | Verdict |
| --- | --- |
| Charge the thread's CPU time | It excludes steal, but also a frame's blocking reads, which a flooder could cause for free. |
| The same for `InputThrottle` | Unchanged. A descheduled step costs one pause of at most 2 ms, and 5 to 10% of the steps in that run were followed by one. On a contended core, CPU time would give a flood more than half of the thread. |

**The ratio of 0.33 was not reproduced.** Steal explains differences of that size. In three alternating pairs of a `hot-destination` ramp to 40,000/s on 32 cores, before the fix:

| Commit | Completed/s, and the seconds that the cores waited for their host |
| --- | --- |
| 22cc4dc4 | 43,354 (6); 16,778 (251); 28,481 (180) |
| 8e37c3fd | 12,741 (895); 34,568 (244); 23,291 (131) |

The first two runs of 8e37c3fd missed P2, from which the older lab exempted overload. With every node stopped for a third of the time, on a host that also stole, both commits fell below 900/s for 20 s.

**Test.** `PeerTransportTest.oneLongTurnRepaysTheOverrunOfALongFrame` counted 25 turns without the fix. `otherWorkGetsSeveralShortTurnsAfterALongFrame` keeps the guard.
