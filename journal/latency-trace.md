# Where a transfer's time goes

## Problem

At the same update interval, the product's median was 34 ms above that of [the floor](../benchmarks/floor/CommitFloor.java),
a program that does only the protocol's packets, cryptography and syncs. The profile was flat, which explains no waiting.

## Method

The lab's node wrapper and a client listener record every step of every transfer, and `benchmarks/explain-latency` joins
the records. Machines' clocks differ by tens of milliseconds, so a trip counts as its excess over the fastest trip between
the same two processes. A commit follows the member whose prevote arrived last.

The runs have 24 operators (22 with one core), a 40 ms round trip, 1,200 transfers/s and half a read per transfer: 12 s of
warm-up, then 30 s. Each row is one run. The floor gave p50 169 and p99 197 ms at 28% busy with a 22 ms interval, and 155
and 177 ms at 34% with a 10 ms interval, without the leader's sync and without checks of peers' signatures.

## The trace

Mean milliseconds at `98785e6`, both ledgers added together.

| step | median transfer | at the 99th percentile |
| --- | --- | --- |
| seven trips | 138.6 | 138.8 |
| request check, pacer and execution at the leaders | 30.2 | 47.5 |
| the leaders' syncs | 4.7 | 8.9 |
| the last members' checks and execution | 2.9 | 5.3 |
| the last members' syncs | 8.6 | 15.0 |
| five trips' waits for a flush or for the receiver's thread | 9.1 | 19.6 |
| the SDK's batching and the source's socket | 2.9 | 7.1 |
| certificates, with the leaders' signature checks | 1.1 | 1.3 |
| the answer's wait at the client | 2.4 | 6.0 |
| generator, signing and verification | 0.6 | 1.1 |
| total | 201 | 251 |

The floor spends 30 ms above the trips, about 16 of them in its two intervals. Of the product's further 32 ms, 14 are the
pacer's longer interval, about 30 ms. The other 18 are queueing on a core that is 50% busy in place of 28%: each sync and
each trip waits for whatever the one thread is doing, and the unanimous path takes the worst of five members.

That 50% is the core thread (24), the store's writer (5), the disk's kernel threads (7), the machines' tunnel (9) and their
agent (5). In the node, signatures are 13%, TLS 8% and execution 8%. A bare `fdatasync` takes 0.9 ms when it appends, 0.55 ms
when it overwrites, and 0.5 to 0.9 ms of CPU.

## Experiments

| change | p50 ms | p99 ms | busy | verdict |
| --- | --- | --- | --- | --- |
| none: interval 55% of the commit latency, plus 70% of its queueing; six runs | 197 to 201 | 245 to 307 | 49 to 52% | |
| 50% and 0% | 204 | 285 | 59% | The pacer's wait falls by 6 ms, and the queues grow by more. |
| 30% and 30% | 185 | 252 | 61% | A better median, no better tail, and no reserve for a slow machine. |
| The core thread syncs by itself; two runs | 204, 205 | generator stalled | 49 to 50% | Syncs take 2.6 ms less and trips more. The process saves 6%. |
| The leader proposes before its sync | 191 | generator stalled | 48% | Priced, not built: see below. |
| Both of those | 196 | 242 | 49% | |
| Both, with 40% and 40% | 193 | 238 | 57% | |
| The optimizing compiler, after two minutes | 190 | 254 | | Saves 18% of the CPU by then, but p99 is 337 ms in the first 30 s. |

Three suspects were innocent. The leader's five checks per certificate take 0.5 ms. The SDK's spacing takes about 1 ms
here. The slow member's timeout fired 1 to 11 times in a run of about 30,000 updates, so it sets p99.9 and not p99.

**Proposing before the sync** gains about 8 ms. But a leader that loses power must then never sign again at a height that
it may have used. A lease of heights on disk would ensure that, and would also bar a restarted member from voting until
the ledger had passed the lease. Fast restarts matter more.

No setting reaches the floor, because the interval and the queues trade against each other. Only a cheaper update would
shorten both, and its cost is spread over hundreds of methods that run with cold caches after each wake-up.

## The generator was part of the tail

In 4 of 7 consecutive runs the generator was 230 to 430 ms late at p99, and so the p99 was 570 to 780 ms.
ZGC collected nothing until 1.6 GiB were in use, so every allocation touched a new page, and a virtual machine's host
serves such faults slowly. A shard now reuses 2 GiB that it touches at the start. With 1 GiB, its lag was 0.4 ms and its
CPU time a fifth lower. We did not observe the faults themselves.
