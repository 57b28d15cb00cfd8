# A leader whose machine loses time

## Problem

In [the national run](earlier-national-runs.md), ledger 0's leader lost 36 to 53% to steal with idle cores. It kept the lead, and transfers waited 19 s. In another run it yielded after 6 s of backlog.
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
- **The operator comes first, and then the less occupied majority takes turns.** A claim can put a member into that majority, but not ahead in it. Plain turns gave the hot ledger to the network's busiest node in all three runs below.
  The first turn depends on the ledger's id: with the lowest id first, one of 72 operators took seven ledgers.
- **A busy ledger moves only to as many running cores.** Below 100 results a second, the size does not matter.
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
So a ledger with 1,000 results a second moves at 20 points, and any other at 35, after 3 s. The rate and the 35 are judgements from this table, not tuned values.

**Moving a hot ledger at once at 20 points was wrong.** In a run of `21cbeb60`'s rule on 72 operators, the two hottest ledgers moved 10 times in 210 s, mostly after a single second with 24 to 32% steal.
Most moves hardly showed, but one at the peak made that phase's worst second: a p99 of 1,114 ms among seconds of about 550.
An average cannot tell such a peak from the onset of a lasting stall until it is over, and a higher margin would delay the real case by 0.4 s. So the wait is skipped only after three polls with 35% each.
In the next run, all 27 yields came beside at least 38% steal, and the hottest source's leader kept its lead.

## What a transfer costs

From the traces of that move at the peak, with 15,000 debits a second and 40 ms between machines. It is a single case.

| step | ms |
| --- | --- |
| From the yield until all participants are in the view | 74 |
| The redirect and the repeated call, beyond the usual trips | 100 to 450 |
| The new leader's checks and queue, instead of about 70 | 200 to 350 |
| A transfer that began in the next 0.8 s, instead of about 430 | 550 to 1,120 |

After 0.9 s the backlog had drained. The other moves of a hot ledger before the faults, all but one at lower rates, raised their second's p99 by about 100 ms or less.
The cost is the pause of about 170 ms, which the quorum must work off with its spare capacity. Clients and sources follow the redirect at once.

**Not built:** redirecting at the yield instead of at the new view would save 20 to 60 ms, and the successor would have to hold calls for a view that may not come.
**Not changed:** the leader changes of a [cold start](cold-start.md#at-national-size), which precede the traffic. A restarted operator's return raised the median from 344 to 492 ms for one second on 72 operators; the 3.8 s of the national run did not recur, and is not explained.

## Measurements

`benchmarks/measure slow-leader` at 22,000/s on 32 cores, alternately, with 12 s of stalls. Every promise check passed. The host was contended in the first pair. The newer build is `21cbeb60` with fewer reads of steal. It has the first rule, and neither the sources' rates nor the members' bypass.

| worst ledger's p99, ms | healthy | stalled | yield |
| --- | --- | --- | --- |
| 22cc4dc4 | 295; 220; 222 | 3,686; 1,630; 799 | Never |
| With the rule | 295; 268; 253 | 958; 672; 930 | After 0.8 s, once |

The first 3 s decide that p99. Later seconds had 290 to 440 ms, apart from two of about 720 in one run, since the process is also a member of other ledgers.

The probe costs about 0.2% of a core on a virtual machine. Reading `/proc/stat` of 32 cores five times a second cost 0.3% more, so it is read only after a late probe, or while steal is above 10%.

One national run of `f3e1b253`, with little steal, had 29 leader changes before its faults. At 30,000/s the worst ledger's p99 was 557 ms, so it does not test the rule beside heavy steal.
Ledger 0 moved during the warm-up, and a member led it through the peak on 69% of its cores, while the operator had recovered. Its p99 was 1.8 s there, beside another member with 47% steal. Whether an earlier return would have helped is not measured.
