# A leader whose machine loses time

## Problem

In [the national run](where-the-time-goes.md), ledger 0's leader lost 36 to 53% to steal with idle cores. It kept the lead, and transfers waited 19 s. In another run it yielded after 6 s of backlog.
On 72 operators, the ledgers with the highest medians were those whose one-core leader lost over half, and none yielded.
[The old rule](lead-policy.md) needed a queue for 3 s, and a successor with 1.25 times the leader's cores to spare. It could not tell a stolen machine from a saturated one, so equal machines never traded.

## The measure

**Stall** is the share of time in which the process could not run. Unlike a queue or an execution time, it hardly depends on the node's role, so a leader can compare it with a follower's.

| candidate | sees | misses | used |
| --- | --- | --- | --- |
| The core thread's time in the run queue | Throttling | Steal and stop signals. It counts the node's own verifiers, and so blames a saturated leader | No |
| The lateness of the core thread's timers | Everything | It counts the node's own events | No |
| The lateness of an idle thread that wakes every 20 ms | Stop signals, throttling, collections, long slices of steal | Short slices: in 12 seconds with 17 to 57% steal it read 4 to 40%, about half | Yes |
| Steal in `/proc/stat`, over the allowed cores | All steal | Everything else | Yes |

`StallMeter` takes the greater of the last two in each 200 ms. Their sum would count long slices twice. So a stopped process on a host that withholds half of all cores goes unnoticed.

## The rule

- **The reference is the median member,** so a minority's claims move nothing, and machines that all stall keep their leader. On a hot ledger a node reports each change of 5 points at once; with heartbeats alone, the leader would see its own stall 2 s before its members'.
- **Successors take turns,** and the operator comes first. A claim can make a member eligible, but not earlier.
- **A busy ledger moves only to as many running cores.** Below 100 results a second, the size does not matter.
- **One poll counts as 70% at most,** which is 14 points, so a single pause moves nothing.
- **The operator stays away** until the rate has halved or it must lead. A follower cannot know whether a quota would throttle it again as the leader.
- **A stalling operator's forced turn ends once every member has voted** for one of its updates. A whole block was 5% of the time, which alone would decide the p99.
  Shortening every operator's turn raised [a forwarding member's share of the lead](bugs/forwards-gain-lead.md) above a third.

That replaced the successor's trial and the hold after a failed transfer, two timers. A successor that is slower now yields by the same rule.

### The margins

The first version had one margin of 20 points. We replayed 130 s of the recorded steal of 72 operators against the median of five random machines of their size:

| margin | held for | ledgers that would move | their mean excess in the next 30 s |
| --- | --- | --- | --- |
| 20 | 1 s | 63 | 14 |
| 20 | 3 s | 54 | 17 |
| 30 | 3 s | 40 | 23 |
| 30 | 5 s | 28 | 29 |

Steal comes in episodes of 5 to 60 s, and most machines have one. A transfer costs the successor a message to every operator and a delivery on every open channel, whatever the ledger's rate, while a stall's cost grows with the rate.
So a ledger with 1,000 results a second moves at 20 points at once, and any other at 35 points for 3 s. The rate and the 35 are judgements from this table, not tuned values.
