# The CPU cost of tiny updates

**Status: the target is missed.** It is 0.75 times the server CPU per transfer of `0d0bfe35`. `2429e507` takes 0.90 times in the benchmark's seconds 15 to 35, and 0.73 times without its compiler thread.
`f17e1c7e` took 1.08 times, at the same p99. The newest measurement, of `7ff35d76`, is **0.94 times**, and 0.71 without that thread. [Fewer packets and wake-ups](packets.md#what-failed) gained nothing here.

| Three alternating pairs on 32 quiet cores; all promise checks passed | Server µs per transfer | Of which C2 | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| `0d0bfe35` | 6,227; 5,898; 5,480 | | 179; 176; 173 | 207; 200; 198 |
| `7ff35d76` | 5,871; 5,535; 5,206 | 1,425; 1,346; 1,182 | 219; 218; 217 | 269; 273; 264 |

Two pairs with `95035747` on a loaded machine, where two nodes shared a core, gave 1.25 and 1.23 times: the compiler took 2,100 µs there.

## With the optimizing compiler

[Optimized code](idle-compiler.md), [direct prevotes](echo-latency.md) and an interval that follows the load. Three alternating pairs on 32 quiet cores; the three cases ran side by side. All promise checks passed.

| Case | Build | Server µs per transfer | Of which C2 | Ratio of medians | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 300/s, seconds 15 to 35 | `0d0bfe35` | 6,960; 6,463; 5,902 | | | 185; 181; 177 | 213; 206; 202 |
| | `2429e507` | 5,805; 6,066; 5,697 | 1,061; 1,069; 988 | 0.90 | 221; 222; 220 | 270; 269; 269 |
| 300/s, seconds 42 to 54 | `0d0bfe35` | 6,261; 6,538; 5,621 | | | 178; 180; 175 | 203; 205; 199 |
| | `2429e507` | 5,207; 5,611; 5,229 | 563; 635; 482 | 0.84 | 218; 217; 217 | 263; 265; 264 |
| 2,700/s, seconds 40 to 52 | `0d0bfe35` | 1,521; 1,528; 1,366 | | | 211; 212; 200 | 266; 271; 254 |
| | `2429e507` | 1,183; 1,282; 1,177 | 97; 116; 100 | 0.78 | 217; 221; 216 | 261; 266; 261 |

**The interval is a trade.** With the old 55% of the commit latency, one run on the shared machine had a p50 of 203 ms, a p99 of 242 and 6,200 µs after 35 s.
Two runs with the new interval had 213 and 219, 257 and 276, and 4,300 and 5,700 µs; that machine's speed varied. Cheaper code had lowered the load below the linger's threshold, and so bought latency and no CPU.
The interval now grows from 40% at 5% load to 80% at 20%. Idle machines get the latency, and loaded ones the capacity. For the lowest p99 at this load, raise `BUSY_LOAD_PERCENT`.

**The rest is flat.** A profile of one optimized node, in percent without the compilers:

| Work | Share | Why it stays |
| --- | --- | --- |
| Signatures of requests and deliveries | 13.5 | A leader that trusted tags could include an invalid signature, and be convicted for it |
| Of proposals, prevotes and certificates | 4.1, 4.0, 2.3 | The first is the evidence against a leader. The others go into receipts and reports, so no MAC replaces them |
| The store's writer | 9.5 | Ledgers already share a sync. The marker's is 2.9, and [is needed](bugs/j11-unsynced-marker.md) |
| Flushes with TLS; reads with TLS and framing; `epoll` | 7.1; 8.2; 3.9 | A turn's messages to one peer already share a write. Holding them longer [costs latency](node-jvm.md#compiler) |
| Execution; HTTP; the lab's delay timers | 5.5; 5.0; 2.4 | |

None of these was changed. The sections below describe the earlier attempts.

## Six one-core nodes at a third of their capacity

`benchmarks/measure tiny-updates --phases 300:12 300:15`, four settings side by side on 32 cores, which rotated between rounds. The settings were patches on `f17e1c7e`.
All promise checks passed. Intervals and lingers are percentages of the unloaded commit latency, which is 62 ms with echoes and 42 ms without.
In a run marked *, the machine's cores waited 118 to 378 s for their host, against at most 23 s. Compare only the others' latencies.

| Setting | Server µs per transfer | Median over `0d0bfe35`'s | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| `0d0bfe35`; a sixth run gave no result | 6,747; 6,682; 6,669; 6,715*; 6,665* | 1 | 189; 183; 185; 231*; 215* | 220; 207; 210; 297*; 265* |
| Interval 37, as long as before the echoes | 7,709; 7,699; 7,707* | 1.15 | 234; 230; 260* | 272; 263; 308* |
| **Interval 55, the default** | 6,666*; 7,242; 7,425* | 1.08 | 350*; 234; 287* | 773*; 271; 379* |
| Linger 70 from 14% load | 6,885; 6,765; 7,262* | 1.03 | 242; 238; 269* | 288; 279; 330* |
| Linger 100 | 6,234*; 6,150; 7,035* | 0.93 | 414*; 245; 291* | 782*; 300; 390* |
| Linger 130 | 5,911; 5,754; 6,323* | 0.88 | 256; 254; 279* | 322; 319; 357* |
| Interval 110 | 5,575*; 5,535; 5,973* | 0.83 | 444*; 259; 307* | 775*; 326; 403* |

- The interval follows the commit latency, so the echoes already lengthened it by half. At the old interval, format 4 costs 15% more. We did not separate the echoes' share of that from its other changes.
- At equal latency, an interval is about 5% cheaper than a linger, which starts only with the first entry.
- The core thread's load was 3 to 5% when idle, and 32 to 38% at the default. So the existing linger was active, with about 20 ms.
- By extrapolation, 0.75 needs an interval of 130 to 150, and a p99 near 360 ms.

## The same nodes on two shared cores

Here a core thread runs or waits for 50 to 70% of the time at 300/s, like a one-core machine at the brief's peak. 900/s is close to saturation. Other work shared the machine.
The candidate raised the least interval from 0 at 5% load per core to 150% of the commit latency at 20%, at most 100 ms, and lowered it to 0 at 64 waiting entries.

| Offered/s | Build | Completed/s | Server µs | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 300 | `0d0bfe35`, one run | 299 | 5,085 | 259 | 334 |
| 300 | `f17e1c7e` | 297; 299 | 5,554; 5,344 | 291; 284 | 403; 357 |
| 300 | Candidate | 300; 299 | 4,602; 4,419 | 309; 302 | 486; 448 |
| 900 | `f17e1c7e`, one run | 827 | 2,297 | 411 | 1,460 |
| 900 | Candidate, one run | 880 | 2,058 | 371 | 740 |

The candidate's base was a few commits later than `f17e1c7e`. It saves 17% of the CPU at 300/s, and adds over 80 ms to the p99. The national target of 500 ms has no such margin.

The one pair at 900/s suggested a gain near saturation, because 8 entries halve a linger, but not this interval. So we moved the candidate's range to 65 to 85% load,
and ran three alternating pairs with `--phases 300:8 300:8 900:4 900:8`. **They show no gain beyond the noise,** and the default's p99 of 1,460 ms did not recur.

| Build | p99 at 300/s, ms | p50 at 900/s | p99 at 900/s | Server µs at 900/s |
| --- | --- | --- | --- | --- |
| `f17e1c7e` | 347; 390; 378 | 318; 386; 341 | 485; 785; 550 | 2,058; 2,155; 2,052 |
| Candidate from 65% | 472; 343; 388 | 364; 336; 370 | 550; 558; 585 | 2,039; 2,032; 2,074 |

Three times the rate takes only about 15% more CPU: the existing linger and the pacer's queueing term already trade latency for capacity.

Both designs are commits that the next one reverts: `d083c992` for the linger and `5d840bb9` for the interval. The second has unit and simulator tests.

## No needless work was found

A profile of one node at 300/s, in percent of its process: signature checks 16.5, of which 4.3 are of attestations; system calls 14; flushes with TLS 8; the store's writer 9, of which 5 are its two syncs;
execution as a member 6; hashing 6; encoding 5; C1's dispatch stubs and subtype checks 6; the lab's delay timers, with the writes that they run, 5.

An update of 5 members takes 5 proposals, 10 echoes and 5 prevotes. The leader checks each prevote once, a member only every twelfth certificate and one per tick, and tags replace a member's checks of deliveries.
[The model](echoes-and-witnesses.md) needs every echo. The second sync is the marker's, about 2% of the process, without which [a bug](bugs/j11-unsynced-marker.md) returns.
