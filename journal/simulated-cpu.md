# Simulated CPU time

**Problem.** Simulated events took no time and `getLoadPercent` returned 0. So 100,000 seeds never reached an overload path,
while 400 real machines collapsed to a p99 of 41.5 s.

## How work is charged

| option | verdict |
| --- | --- |
| Measure the host's real CPU time | Not tried: a seed would no longer replay. |
| Charge for store reads and writes, which needs no product code | Not tried: the log's layout was being replaced, and a node that times `executeUpdate` would measure 0. |
| `NodeHost.recordExecution`, a no-op in production, called after each execution and reload | Chosen. Signature checks are charged in the fake scheme, and events by the thread. |

An event executes at one instant. The node's clock advances inside it, its effects leave at that clock's time, and the
thread stays busy until its end. With zero costs, seed 417's trace was identical before and after, so scripts keep their timing.

At real costs a ledger saturates at thousands of transfers a second, too many for a seed. Slowing the whole machine 200-fold
would by estimate spend half of it on heartbeats. So only entries get more expensive, 100-fold, and an overload seed takes 1 to 2 s of CPU.
This is harsher than any warm machine: it passes bounds in time and fails bounds in counts.

## What it found

The first script, on release 0.2 with 7 nodes, 4 to 8 ms per entry and 19 s of load:

| load | committed of offered | outcome |
| --- | --- | --- |
| Half the capacity of one ledger | 986 of 1,010 | 1 leader change |
| Three times that capacity | 795 of 6,061 | 20 leader changes, and freezes |
| Three times the capacity of all ledgers | 684 of 8,330 | Freezes, and a transfer open past P2's deadline |

Seeds with `-Dsimulator.phaseRatio=1`, of which about three quarters have an overload; each row changes the one above:

| code | failing seeds |
| --- | --- |
| One progress timer, and a commit window counted in items | 13 of about 60 |
| The window limited to 300 ms of the leader's measured execution time | 7 of 260 |
| Prototype: no yield for latency while a peer has a queue; sources paused for the measured commit delay | 3 of 300 |
| Its first part alone, and no staleness test for inherited updates | 7 of 400 |
| A replica yields the thread after 20 ms of execution | 0 of the same 400; 3 later seeds failed |
| The timeout doubles for a leader that begins its view with a queue | Those 3 pass; 1 of 900 others fails in the same way |

- **The window began at 12,288 items.** The first burst became one event of seconds, which members saw as silence. The
  least cost of the last 8 updates now limits it; an average would let one collector pause close it.
- **An idle node took its peers' queues for its own distance**, and yielded 0.13 s after gaining the lead.
- **Wrong guess: longer pauses of the sources would end the remaining accusations.** Two of the three failing seeds failed as
  before, so that change was dropped.
- **A quorum of 5 commits without its slowest member**, so no window limited that machine's queue. It grew to 4 to 6 s, and
  another ledger that needed the machine saw a `STALL` accusation. A replica now waits behind the node's other events
  after each 20 ms, so only the ledger with the backlog lags.
- **A saturated operator must retake the lead** before `silence_blocks` ends, and then timed out as before.

None of these changes was measured on real machines by itself.
