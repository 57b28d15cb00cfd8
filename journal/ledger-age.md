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
