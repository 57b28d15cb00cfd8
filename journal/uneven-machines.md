# Measuring on uneven machines

## Problem

Release 0.2 had a p99 of 429 ms on machines sorted by speed with mild skew, and of 41.5 s on unsorted machines with
`peak-uneven.json`. So the README's figures now come from the uneven workload, and machines are assigned by core count only.
[admission.md](admission.md), [failure-detector.md](failure-detector.md) and [call-admission.md](call-admission.md) have the changes.

## Runs

All have a 40 ms round trip. [third-release-performance.md](third-release-performance.md) has the results that are not repeated here.

| commit | run | remarks |
| --- | --- | --- |
| `3baa6b2`, `f5ecaf6` | 40 machines, 2,000/s | p50 240, p99 361 ms and 57% busy, against 206 to 210, 266 to 294 ms and 54%. The floor had 176, 208 ms and 35%. |
| `5144cb9` | `hot-ledger.json`; cold starts on 8 cores | No leader change. |
| `6665943` | Faults, one-way partitions and a rolling restart on 10 to 12 two-core machines | |
| `e44ccf6` | `peak-uneven.json`, 400 machines | 4,302,701 transfers, no violation and no honest stake lost. Two leader changes before the faults and 370 in all; 135 rotations. One machine had lost links before the run. |
| `a1e025e` | `uneven-machines.json` with three seeds, the outage workloads and the overload runs | They ran at the same time, on disjoint subsets of those 400 machines. |
| `a1e025e` | `peak-triple.json`, 400 machines | **No result.** A load shard finished its setup after the start time and refused to run. It was not repeated. |

The floor on 400 machines gave latencies only at its third attempt, after the product's run. Its p99 was 221 ms in the first phase and 214 in the second.
No 400-machine run has the later changes: the bound on forwarded calls, the stale-commit timer and the limit on yields.

## Overload

Eight one-core operators with 40,000 wallets ran 15 s at 1,000/s, 10 s at 3,000/s, 60 s at 17,000/s and then 200/s. That is about 2.4 times
what they completed, short of the planned three. Completed transfers per second:

| block | three phases of 20 s under load | then phases of 30 s | expired |
| --- | --- | --- | --- |
| 1 s | 6,762; 6,720; 6,667 | 4,976; 4,622; 1,176; 180; 346 | 310,384 of 1,102,057 |
| 2 s | 7,517; 6,926; 7,140 | 7,349; 5,582; 5,379; 2,140 | none |
| 10 s | 7,081; 7,871; 6,852 | 5,935; 5,791; 4,303; 4,168 | none |

The rate falls while the backlog drains. Some ledgers may have had no backlog left; we did not separate that from a loss of efficiency.

For one overloaded ledger, 30 one-core operators ran the traffic of `uneven-machines.json` at 1,200/s, and for 40 s at 6,000/s with
`"outflow": {"ledger": 10, "fraction": 0.8}`. A 1 ms `delay` fault on that ledger kept it out of `unaffected_p99_ms`. The check excuses overload only on a ledger
without a fault, which is probably why it counted the backlog against P2. An earlier run, whose leader had two cores, took the others' p99 from 290 to 616 ms.

## A restart on one core takes up to 9 s

Nodes compile the payment path before they serve. In the rolling restart of 20 one-core machines, starts took 3 to 9 s. The two slowest
ended about a second before the next node stopped, and the ledgers that had both as members waited 6 and 11 s. Shortening that preparation would
lengthen the tail of the first 25 s instead; we did not measure the trade.

## 100,000 seeds

[docs/simulator.md](../docs/simulator.md#results) lists the 14 failures. Two were a crash of a node: a closed replica's leader still had a timer,
which compared its old pending epoch with the current chain. The leader now checks that it may propose before it looks for work.

## The black-box check

`bin/promise-check --minutes 8` ran against 12 one-core machines and a chain, on `df9ec6c` and again on `a31f58e`. Neither run violated a promise.
The faults were a one-way partition, 1% packet loss, an equivocation, a slow disk with power loss, a wiped, a corrupted and a rolled-back disk, a partition
into halves, two power losses of all servers, and an absence of 45 blocks. The power losses dropped the servers' logs, so those were not searched for halts.

## A cheater froze its ledger twice

In the 400-machine run the equivocator's ledger waited 31 s. The epoch after a takeover still names the deposed operator until the lottery ends, and it leads
view 0. Members append none of its proposals, but they froze again on its next equivocation. They no longer do if it was deposed before the epoch began.
The leader changes on that quorum's other ledgers came from the [rollback](rollback.md), which blocked each one-core member for about 2 s. That remains.

## The runs with lingering

[third-release-performance.md](third-release-performance.md) has the results. The sections above describe the earlier figures: p99 430 ms, 56% busy and 7.1 ms of CPU.

| commit | run | remarks |
| --- | --- | --- |
| `df7fed2` | `peak-uneven.json`, 400 machines, twice | The first run had p99 5.9 s. Its largest ledger's 8-core machine lost 19 to 53% of its time to the host from second 40 to 75, and that ledger queued for 7 s. In the other seconds p99 was 310 to 480 ms. We repeated it on the same machines in the same order: 344 ms. The runs had 5 and 3 leader changes before the faults. |
| `df7fed2` | `peak-triple.json` | At 60,000/s the slowest one-core machines were 97 to 100% busy, and the median 66%. There were 17 leader changes, and no freeze. |
| `df7fed2` | The floor | Its first attempt started late and has no valid figure. |
| `f5d48ad` | `overload/` | With 1 and 2 s blocks, 28 and 19% expired, because the SDK signed a waiting request at its timeout. One overloaded ledger took the others' p99 from 257 to 462 and 511 ms, and passed the check. |
| `2b7997f` | `uneven-machines.json`, `overload/` and the outage workloads | They ran at the same time on subsets of the 400 machines. The first seed's subset held several of the slowest. |
| `2b7997f` | `hot-ledger.json` | The busiest two-core member was 77% busy over the last two rates. |
| `56361f9` | `efficiency.json` and `efficiency-mixed.json`, alternating with `3baa6b2` | The cores waited 123, 4 and 3 s for the host, and 39, 19 and 2 s in the old build's runs. The 49,266/s are one phase of 8 s; the four before it had 39,335 to 43,631/s. |
| `2b7997f` | The black-box check on loopback for 6 minutes, and on 12 machines with the faults above | No violation. |

A leader yields for load only to a member whose spare *cores* exceed its own, although a ledger's limit is one thread. Comparing threads would have
let the first run's largest ledger move to an idle four-core member. That is the next thing to try.
