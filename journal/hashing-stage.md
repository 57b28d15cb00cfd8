# What kept one ledger from using a machine

## Problem

`benchmarks/measure one-ledger` gave 35,000 to 55,000 transfers/s on 32 cores, and no thread was saturated. 75,000 was required, and the goal was 100,000.
All figures are from idle 32-core virtual machines, with the promise check, which passed. They are single runs unless a cell has three.

## The untraced limit was the pacer

Traced runs of `03c7b432`, with the median transfer's steps:

| Experiment | Transfers/s | Wait in the SDK, ms | Check, pacer and execution, ms | Busiest core thread |
| --- | --- | --- | --- | --- |
| Unchanged | 43,103 | 222 | 39 | 74% |
| 4 times `max_pending_calls`, twice the channel backlog, 50,000 in flight | 51,549 | 559 | 114 | 78% |
| Updates of 1,024 entries, 12 in the window | 46,801 | 194 | 129 | 80% |
| The second row's limits, a window of 24,576 in updates of 2,048, 40,000 in flight | 54,258 | | | 82% |

In the third row every update was full and the window had room, yet the leader made only one per 22 ms. The interval began when the previous execution ended,
and applied however much work waited. Now 1,024 waiting entries end it. The wider limits mostly lengthened the queues, so the admission, the SDK's window and the generator were wrong guesses.
A gateway's third of `max_pending_calls` still lasts only 109 ms at the goal, so from 16 cores on a submission counts as half a call.
The runs below doubled the limit for all calls, which again left a flood of watches unlimited. The [channel backlog](channel-rate-limits.md) grew too.

## Options for a second thread

Shares of the leader's core thread, without the API's encoding: hashing 33%, rules 12%, id lookups 11%, admission and waiters 10%, answers 5%, message encoding 5%.

| Option | Verdict |
| --- | --- |
| A thread per ledger | Not built. It would free the member that also leads a ledger, by a fifth, and not the hot leader. The store, the chain view and the leader directory would need locks, which the simulator cannot test. |
| The whole execution on a serial executor | Not built. It moves 47%, but the rules read the chain view and its store, and no request could be admitted meanwhile. |
| **Only the hashing, on a serial executor** | Built as `HashingStage`. It reads no chain, and changes no key or counter. |

While an update is hashed, its replica is suspended: its messages, timers and callbacks wait in order. So it sees the states of one long event, and consensus needed no change.
Other ledgers run. A leader also goes on queueing submissions, credit lookups and nonces, which read only keys and counters. A new block first joins every replica.
So does the 257th waiting event, because the schedulers cannot charge a deferred event to its sender. One random seed in three offloads even empty updates, for up to 10 ms.

## Measurements

`987ccd08`, which also has request tags and a cheaper execution, with 30,000 in flight:

| Hashing | `one-ledger` /s | Leader's core thread, µs | Servers, µs | `efficiency` /s, 16 cores | Servers, µs |
| --- | --- | --- | --- | --- | --- |
| On the core thread | 71,995 | 11.2 | 193 | 65,935 | 179 |
| Stage, from 128 items | 74,673 | 7.2 | 202 | 63,193 | 186 |
| Stage and [parts](parallel-hashing.md) | 78,251 | 8.1 | 214 | | |
| Those, verifiers at nice 10 | 85,070 | 7.6 | 209 | | |
| The same, and time slices of 0.3 ms for the serial threads | 84,946 | 7.9 | 211 | 56,224, without parts | 207 |

**The stage alone gains little.** A ledger's rules, hashes and append still run one after the other. Before the tags it lost: 58,108 against 63,190, when each handoff queued behind the members' signature checks.
`efficiency` is bound by all cores together, not by its busiest thread, which was runnable 93% of the time because it waited for a core. So the stage now starts at 1,024 items, and parts at 1,536.
Updates grow that large only when their ledger is the limit. `efficiency` was not run with these thresholds.

The result, in alternating runs of the unchanged case. The old release had phases of 3, 4, 7 and 7 s.

| Commit | Transfers/s | Servers, µs |
| --- | --- | --- |
| `0d0bfe35` | 18,946; 12,802; 12,905 | 484; 437; 415 |
| **`9318ae04`** | **86,048; 87,185; 89,150** | 199; 195; 195 |
| The same, verifiers at nice 5 | 81,869; 76,803; 89,994 | 210; 210; 191 |

The preceding phase, while the compiler still worked, had 74,000 to 81,000/s. The pacer's own gain was not isolated.

## What failed

- **Verifiers at a low priority** (`9318ae04`, reverted). The single run above was probably noise, which is as large as the differences between that table's rows.
- **Short time slices**, set with `sched_setattr` from outside, gained nothing.
- **Throwing from `findLedger` during the hashing.** A status call reached it through a pending epoch, and stopped the node (seed 30000523). It now waits for the other thread.

## What stands in the way of 100,000

The leader's serial path. Its core thread takes 7.8 µs and runs 67% of the time, it waits for the hashes for much of the rest, and ten cores are idle.
With parts, the leader executed for 47% of the time. The gaps between updates had a median of 11 to 14 ms, and those over 30 ms took a fifth of all time. Their cause is untraced; snapshots and collections are suspects.

| Share of that thread, at `f186cc09` | Could go to |
| --- | --- |
| Rules, 25% | Serial. Hashing one update during the next one's rules needs two versions of the wallet rows |
| Id lookups, 11% | The verifier threads, with an index that they may read |
| Admission, 10%; waiters, 9%; result paths and answers, 4% | The API loop, if it held the table of waiters |
| Index entries and encoding for the log, 8% | The hashing's parts |
| Encoding of proposals and deliveries, 6% | The socket thread |

## Independent test

Reading found no state that the hashing thread writes and an overlapping call reads, apart from the status, which waits. Runs with reads, duplicates, kills and the promise check, on a shared machine:

| Run | Transfers | Result |
| --- | --- | --- |
| Default thresholds, 14 cores, one saturated ledger of 5 members | 441,255 | No violation |
| Every update offloaded, and split from 24 items on; two runs | 17,755 and 11,572 | No violation |
| The same, 8 servers on 2 cores at three times their capacity, with blocks of 3 s | 60,629 | About 23,000 missed P2's deadline, amid stall freezes; no other violation. It was not compared with an earlier commit |
| The simulator, with offloading in every seed | 120 seeds | No failure |

## A later, worse measurement

Three alternating pairs of `one-ledger` with the default phases, on a contended host. All promise checks passed.

| Commit | Transfers/s | Server µs | Seconds that the cores waited for their host |
| --- | --- | --- | --- |
| `23ce3eb6` | 58,498; 60,308; 65,312 | 236; 239; 232 | 174; 80; 106 |
| `0d0bfe35` | 18,895; 18,788; 17,412 | 472; 430; 413 | 155; 113; 33 |

That is 3.2 times, below the required 4. These runs do not separate the host from the changes since `9318ae04`, such as the admission's limit and the check of packed records.
