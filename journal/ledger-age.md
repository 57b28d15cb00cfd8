# Whether an old ledger costs more

## Problem

No run had held more history than the page cache, so nothing showed that latency, restarts and memory stay flat.

## Method

`benchmarks/aging` runs `tarnwell-lab age` with 50,000 wallets, at 500,000 and at 6 million transfers, which are 12 million entries.
It evicts all but the newest 256 MiB of each node's archive and table files from the page cache, five times a second. A control group would be exact, but needs privileges and would also count the heap.
The size is what 15 GB allowed for all replicas and newcomers; the goal was 100 million entries.

## Results

One run, with six nodes, the chain and the client on four cores of a busy virtual machine. The nodes had the JVM options of a one-core machine. The aged store took 1,880 MiB.

| | Young | Aged | Ratio of the medians |
| --- | --- | --- | --- |
| p99 at 500 payments/s, ms | 23.8; 23.3; 24.0 | 21.7; 17.7; 22.3 | 0.91 |
| Restart of all nodes, s | 11.0; 10.5; 11.5 | 11.3; 12.9; 10.8 | 1.03 |
| The same right after the fill, s | 14.0; 19.7; 12.5 | 28.9; 12.2; 12.5 | 0.89 |
| Resident memory, MiB | 277 | 261 | 0.94 |
| Median read of a wallet's newest 20 entries, ms | 10.9 | 13.3 | 1.22 |
| And of its oldest 20, ms | 12.9 | 17.3 | 1.34 |
| A newcomer's first vote, s | 1.4 | 3.9 | 2.8 |

After a member and then the operator had been killed, a new client verified the 6,033 credits of a wallet that had only received, in 2.5 s.

The three targets are within 1.25 times, so nothing was changed. Other tests shared the cores during the restarts right after the fill. The first vote is one sample of each age, and its cause was not traced.
The ids were time-ordered: [random ones](history-index.md#an-old-ledger) cost a read per large run. The host may cache the virtual disk, so a slow disk would cost more.

## 25 million entries

After [the store's rework](store-cpu.md), one ledger was filled with 12.5 million transfers, 4.0 GiB on each of four replicas, and another with 500,000. The disk allowed about 15 million, and time ended the fill.
A first attempt with `benchmarks/aging` was abandoned: builds shared its cores, and with spare cores a node touches its whole heap at its start, so its memory cannot differ.
The benchmark's own steps then ran on the two kept networks in turn, after their replay windows had emptied. Six one-core JVMs, the chain and the client shared two cores, with the same eviction from the page cache.

| | Young | Aged | Ratio of the medians |
| --- | --- | --- | --- |
| p99 at 500 payments/s, ms | 36.3; 123.6; 38.2 | 26.9; 32.0; 22.9 | 0.70 |
| Restart of all nodes, s | 26.8; 30.9; 32.5 | 26.5; 18.9; 22.1 | 0.71 |
| Resident memory, MiB | 217 | 226 | 1.04 |

The ratios below 1 are the noise of a busy host, which could hide a rise of that size. After the operator had been killed, a new client verified the 12,693 credits of the offline wallet in 1.8 s.
A restart right after the fill, with about 7 million unexpired ids, took 2.5 minutes on those two cores, which other networks shared.

## 100 million entries

Four replicas of 14 GB did not fit the disk, and single transfers filled only 11,000 to 18,000 a second on four shared cores. A quorum of 1 would have halved both, but no ledger may have one.

- Requests of 49 rows, each followed by a single transfer, filled 17,000 to 48,000 transfers a second. A row has the same entries and index entries as a single transfer. The fill took 27 minutes.
- After every 8 million transfers, each member's store was replaced by a checkpoint of the operator's, which shares its files by hard links. The member kept its own `NODE_STATE`, `EPOCH_STATE` and `WITNESS_STATE` rows.
- The first attempt had eight operators. The idle ones starved, and the chain redrew seats of the other ledgers, so the stores were no longer interchangeable. With four no redraw is possible; a fifth joined before the takeover.

Earlier comparisons in turn had drowned in the host's noise. The young and the aged network therefore ran at the same time, on 6 cores each, which were swapped for the second run. Their periods' p99 then moved together:

| | Young | Aged |
| --- | --- | --- |
| p99 at 500 payments/s, ms | 27.7, 24.7, 18.7; 14.4, 15.1, 10.9 | 30.1, 25.9, 19.4; 16.5, 14.7, 12.3 |
| Restart of all nodes, s | 7.8, 8.4, 7.0; 8.5, 7.9, 7.8 | 8.5, 8.0, 7.8; 8.5, 8.5, 8.3 |
| Resident memory, MiB | 427; 436 | 442; 461 |
| Median read of a wallet's newest 20 entries, ms | 6.9; 5.7 | 5.8; 5.7 |
| And of its oldest 20, ms | 6.8; 4.7 | 7.4; 5.2 |

The worst pair is 1.15 times, so nothing was changed. The shared disk also carries the aged network's reads to the young one's syncs, which would hide a part of a difference.
The operator was then killed. After the takeover, a new client verified all 50,308 credits of the offline wallet in 10.2 s. The winner kept its seat, so no newcomer copied this history.

## A missing row

A row that is absent without a failed checksum made the start throw for ever, was never repaired, and let a lookup take a used id for unused. It now counts as damage wherever the log's state shows that it must exist.
`MissingRowTest` and `MissingResultsTest` cover the three cases.
