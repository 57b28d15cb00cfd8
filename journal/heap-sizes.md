# The heap of a node with its own machine

## Problem

At [the national peak](earlier-national-runs.md), ledger 0's leader was paused for 20% of the time. Every machine of over two cores had a young generation of 96 MiB, and an initial heap of 1 GiB.

| That node | Paused, ms/s | Collector's user time, ms/s | Its system time, ms/s | Heap in use |
| --- | --- | --- | --- | --- |
| 27,500/s | 12 to 20 | 68 to 91 | 4 to 10 | Below 1 GiB |
| The peak's first 10 s | 38 to 83 | 206 | 29 | Passes 1 GiB |
| The rest of the peak | 150 to 330 | 265 to 312 | 173 to 228 | Grows by about 50 MiB/s |

Two causes multiply. The young generation filled faster than a transfer completes, so transfers in flight were promoted. And beyond the touched initial heap, each promoted MiB
cost about 4 ms of page faults within the pause. The parallel collector extends its old generation before it collects it.

## Decision

Per core, up to 8, a node of more than two cores gets 128 MiB of young generation and 384 MiB of initial heap. The initial heap is at least 512 MiB, and otherwise at most an eighth of the memory.
The nodes of a cluster on one host keep their own rule, which follows their wallets.

`one-ledger.json` with 5 operators, 800,000 wallets, a round trip of 150 ms and 12,000 transfers/s for 22 s, on 12 cores of a busy machine. One run each, of the node with the longest pauses, including the final check:

| Young; initial heap, MiB | Pauses | Their sum, ms | Median; longest, ms | Promoted, MiB | p50; p99 of a transfer, ms |
| --- | --- | --- | --- | --- | --- |
| 96; 1,024 | 106 | 860 | 6; 35 | 294 | 799; 1,215 |
| **1,024; 3,072** | 10 | 188 | 19; 33 | 74 | 838; 1,097 |

Neither run outgrew its initial heap, so they show only the first cause.

## Small machines keep 48 MiB

`e236101d` gave them 128 MiB per core too, and was reverted for them. Their pauses copy mostly long-lived data, and so grow with the interval. `tiny-updates` on six one-core nodes, one run each:

| Young, MiB | Pauses per node | Their sum, ms | Their median, ms | p99 of a transfer, ms |
| --- | --- | --- | --- | --- |
| **48** | 18 to 20 | 126 to 158 | 5 to 6 | 289 |
| 128 | 7 to 8 | 83 to 127 | 10 to 20 | 298 |

In the national run their median pause was already 23 ms, half of it a wait for the core, and a leader waits only 30 ms for a slow member.

## Not built

- **Adaptive sizing, and G1.** Both grow the heap within pauses, which is the second cause. They were not measured.
- **An early full collection,** as `TenuredHeapLimiter` makes for the serial collector. That node's took 216 ms without load, which can cost it the lead.
  So a busy node's old generation still grows to half of the memory, with page faults, and is then collected once.
