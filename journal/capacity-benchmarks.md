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
