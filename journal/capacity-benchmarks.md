# Comparing capacity between releases

## Problem

Each capacity figure had its own commands, and the totals mixed the servers with the load generator that shares their cores.
Format 4 and the echoes had not been compared with format 3 (`0d0bfe35`) at all.

## Decision

`benchmarks/measure` drives another checkout's own `tarnwell-lab`, and reads thread times from `/proc`, so it needs nothing from the release that it measures.
Counters inside the nodes would be more exact, but old releases lack them. It always runs the promise check, which takes about as long as the traffic.
Each release brings its own generator, so compare `server_us` as well as the rate.

## Format 4 against format 3

An idle 32-core virtual machine, three alternating runs each. Every promise check passed.

| Case | Commit | Transfers/s | Server µs | Generator µs |
| --- | --- | --- | --- | --- |
| `one-ledger` | `0d0bfe35` | 22,642; 16,984; 13,440 | 384; 379; 402 | 80; 90; 98 |
| | `7ecf5c3d` | 42,378; 43,538; 42,502 | 385; 388; 389 | 65; 65; 65 |
| `efficiency` | `0d0bfe35` | 29,382; 32,210; 35,807 | 358; 332; 307 | 97; 89; 80 |
| | `f6605323` | 29,205; 29,566; 31,796 | 381; 384; 363 | 87; 85; 79 |
| `efficiency-mixed` | `0d0bfe35` | 17,774; 19,560; 20,102 | 626; 586; 579 | 123; 117; 112 |
| | `f6605323` | 16,610; 17,085; 16,631 | 702; 698; 708 | 116; 115; 121 |

The last two cases ran at the same time, on 16 cores each, with phases of 3, 7, 14 and 8 s, and the generator of `efficiency` was profiled. Their rates are
therefore below those of a machine that is half idle, and only their ratios count.

- **One ledger** gained from acknowledging by count. Its busiest thread, at 84%, is the core thread of the member that also leads the second ledger; the leader's is at 80%.
  Signature checks take 181 of the servers' 387 µs, core threads 98, and the store's flusher 38.
- **The network lost 8 and 15% of its rate.** Profiles of both commits put 5 points of server CPU on [compression](stored-records.md#what-compression-costs), and 1.4 on `EchoTracker`, without the echoes' messages.
  The rest of the 15 and 20% is untraced. The flusher's growth was first taken for index merges, which was wrong.
- **Not measured:** `efficiency-ramp`, and the two efficiency cases after RocksDB's flushes went back to LZ4. [Tiny updates](tiny-updates.md) have their own entry.

## Limits of the method

- With `--max-in-flight 20000`, a saturated case cannot exceed 20,000 transfers per mean latency. Raise it before believing a rate near 100,000/s.
- The generator's figure includes the arrivals that it draws and does not send, about a tenth of it at three times the capacity.
- On four cores the nodes run without the optimizing compiler, and a transfer costs two to four times as much. Such runs give shares, not rates.

## With request tags, the hashing stage and packed records

`f03d680c` against `0d0bfe35` on 16 cores of a 32-core virtual machine (AMD EPYC), in three alternating pairs. Every promise check passed.

| Pair | `0d0bfe35`, `efficiency`, saturated | Server and generator µs | `f03d680c`, `efficiency-ramp`, within 360 ms | Its p99, ms | Server and generator µs | Ratio | Seconds that the cores waited for their host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 30,329/s | 354; 81 | 55,243/s | 332 | 193; 47 | 1.82 | 55; 6 |
| 2 | 35,172/s | 322; 76 | 42,175/s | 241 | 246; 61 | 1.20 | 13; 28 |
| 3 | 36,085/s | 313; 72 | 55,647/s | 244 | 192; 48 | 1.54 | 21; 1 |

- The ratio of the medians is 1.57, against a target of 1.5. **That margin is within the noise**: the host delayed the old release more, and on other hosts it has reached 39,000 to 50,000/s.
- The second ramp missed 360 ms narrowly at its next three steps, with 374 to 407 ms up to 54,413/s.
- The ramps saturated at about 56,000, 57,000 and over 64,000/s, with 13 of 16 cores busy at the reported rate.
- In the ramps' last phases, the store's flusher and the background threads took 20 to 42 µs per transfer, more than in the shorter saturated runs. That is untraced; index merges grow with the run's length.
- On `03c7b432`, saturated `efficiency` gave 42,125 to 44,067/s against 39,345 to 49,939. [One ledger](hashing-stage.md) has its own entry.

### The mixed workload

`1f1be797` against `0d0bfe35` in saturated `efficiency-mixed`, on 16 cores of the same kind of machine, in three alternating pairs.

| Pair | Commit | Transfers/s | Server and generator µs | Promise check | Host wait, s | p99 of the 2,500/s and 8,000/s phases, ms | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `0d0bfe35` | 23,850 | 519; 98 | passed | 0.35 | 695; 329 | |
| | `1f1be797` | 39,951 | 292; 67 | passed | 0.21 | 5,546; 1,749 | 1.68 |
| 2 | `0d0bfe35` | 26,507 | 464; 89 | passed | 0.12 | 409; 204 | |
| | `1f1be797` | 37,472 | 312; 70 | passed | 0.19 | 6,099; 2,460 | 1.41 |
| 3 | `0d0bfe35` | 27,316 | 446; 90 | passed | 0.18 | 400; 264 | |
| | `1f1be797` | 38,278 | 305; 69 | passed | 0.16 | 3,332; 824 | 1.40 |

- **The ratio of the medians is 1.44, which misses the target of 1.5** (39,761/s). Only the pair with the old release's slowest run exceeds it. Host wait was negligible, and no leader changed.
- **Total CPU stands in the way.** 14.3 to 14.4 of 16 cores were busy. At that utilization the target needs 360 µs per transfer, and the median run took 375.
- In that run, core threads (`java` in the output) took 96 µs, verifiers 71, the store's flusher 25, peer threads 23, the C2 compiler 18, API threads 18, background threads 17 and hashing 16.
  In the old release's median run, core threads took 176 and verifiers 181; the flusher (22), peer threads (22) and API threads (16) have not become cheaper.
  The generator takes 18% of the CPU. These runs have no profiles, and the utilization of single threads was not kept, so a saturated core thread is not ruled out.
- **The warm-up regressed in every pair.** In the first 4 s, p99 was 3.3 to 6.1 s against 0.4 to 0.7; in the next 8 s, 0.8 to 2.5 s against 0.2 to 0.3. The cause is untraced.
