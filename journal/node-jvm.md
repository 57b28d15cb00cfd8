# A node's JVM and threads

[idle-compiler.md](idle-compiler.md) replaces this entry's choice of compilers for one and two cores.

## Problem

A node's first seconds had a p99 of 0.7 to 1.2 s. `nproc` gave a one-CPU container the options of a large machine. Nodes of two cores had no
optimizing compiler, and on a shared machine it took 49% of a node's CPU time after 30 s of load, with its default settings.

## Method

`benchmarks/pinned-nodes` on an idle machine of 32 virtual cores, with 40 ms of simulated round trip. The variants of a table ran at the same time
on separate cores, three times, and changed cores between runs. Every listed run passed the promise check. The generator started cold too, and
was up to 62 ms late in the first second. CPU is in cores, summed over the servers. "No cache" is `-XX:AOTMode=off`, which also drops the JDK's
default archive.

## Cold start

Six nodes of one core, with C1, at 600 transfers and reads a second.

| variant | p99 ms: first second | next 2 s | CPU in the first second | seconds until ready |
| --- | --- | --- | --- | --- |
| No cache | 466; 503; 476 | 399; 358; 430 | 4.4; 4.4; 4.2 | 10; 6; 5 |
| AOT cache | 639; 549; 514 | 292; 281; 260 | 4.6; 4.3; 4.4 | 11; 5; 4 |
| And `AOTCompileEagerly` | 2,451; 2,185; 1,881 | 1,708; 1,414; 907 | 3.9; 3.5; 3.8 | 12; 6; 6 |
| **And classes initialized at the start** | 482; 360; 282 | 217; 213; 213 | 3.0; 2.9; 3.0 | 12; 9; 8 |

We expected the cache's profiles to be enough. But JDK 25 compiles a method only when it is called, and C1 took 39% of the core in the first
2 s of load. The experimental flag compiles a method once the classes that it uses are initialized, so the node initializes all of its own.
The start takes about 3 s longer on one core, while another participant leads. We did not find the cause of the third row's tail.

`bin/build` records the cache, in about 20 s and 58 MB, from six nodes that are threads of one JVM. Recording on first start was rejected: it would
compete with a one-core node for a minute, on each of 400 machines. The cache holds no adapters, because they are machine code for the
recording processor. A node also collects once after loading its state, which the first young collection otherwise copied for 80 to 190 ms;
that was not timed by itself.

## Warm-up

The runs from here to "Compiler" shared their 32 cores with builds and simulations. A signature check took about twice its usual time, and equal
runs differed by up to a factor of two. Most figures are single runs; compare only those that ran side by side.

**The compiler mostly scanned its own queue.** A one-core start took 3 to 9 s. In its profile `CompilationPolicy::select_task` had 35 to 50% of all
samples: the eager flag queues every method of the training run, and HotSpot walks the whole queue to choose each task. Pre-touching
the heap took up to 6 s more, because this host takes free pages back.

| one core, one start each | methods compiled | C1 CPU, s | |
| --- | --- | --- | --- |
| Before | 6,600 | 8.7 | |
| No replay of the training | 4,300 | 2.2 | The first traffic then compiles the rest. |
| `-Xbatch` | 7,000 | 3.0 | The queue stays empty, but every later compilation blocks the core thread. |
| **Training with ten times C1's thresholds** | 5,300 | 2.7 | It omits what only a start calls. |
| The queueing thread at nice 19, in another run | | 3.1 and 7.3, against 8.0 | It needs only 40 ms, which even that weight gets. |

Those thresholds also dropped methods that run once per update: 1,402 compilations followed the warm-up, against 685 before. With twice the small
updates and reads in the training they are 647, and `select_task` has 6%. The training also loads every class of a node and starts its servers
through the command line, so that the cache holds those classes.

These changes were not timed by themselves:

- A node serves while it compiles and generates its codecs, and `/ready` waits until the compilers are idle. Nodes of a shared host now do so too, and
  a dense host no longer lowers its compile thresholds.
- A one-core node does not pre-touch its heap.
- Netty's key store derived a key from an empty password, and the JDK computed a P-256 table. Each took 5 to 12% of the main thread's start.
- `-XX:-UseCodeCacheFlushing` had not prevented the code cache's full collection, of about 150 ms. `SweeperThreshold` is now 100.
- `-XX:ArchiveRelocationMode=0` showed no gain in two starts.

A rolling restart of six one-core nodes, one every 10 s, with 30,000 wallets, quorums of 5 and 300 transfers a second. Both ran side by side, before the
P-256 and code cache changes:

| | from stop to serving, s | longest wait, ms | p99 ms: during the restarts | first 10 s |
| --- | --- | --- | --- | --- |
| Before | 4.4; 5.4; 4.8; 7.3; 6.1; 9.0 | 1,349 | 515 | 740 |
| **After** | 3.1; 3.2; 6.8; 3.0; 3.5; 3.2 | 530 | 402 | 412 |

What remains is about half compilation, and the replay of the updates since each snapshot. A snapshot at SIGTERM would remove that replay; it was not built.

**C2 on one core does not pay within 90 s.** Four nodes at 500 transfers and reads a second, side by side:

| variant | cores: seconds 10 to 30 | 30 to 60 | 60 to 90 | p99 ms in those phases |
| --- | --- | --- | --- | --- |
| **C1** | 2.09 | 2.04 | 2.01 | 238; 243; 249 |
| Light, with ten times C2's thresholds | 2.32 | 2.26 | 2.19 | 318; 274; 290 |
| Medium (see below), without profiling while C2 has a queue | 2.41 | 2.28 | 1.86 | 306; 283; 255 |

**The slow start of `efficiency.json` was C2's.** The cache sends each method that C2 compiled in training to C2 again within its first calls, and default
C2 inlines the codecs and hashes into every caller. "Medium" is `bin/lib/shared-compiler.options` without its `dontinline` lines, and with `FreqInlineSize=120`; the rows with `dontinline` used wider patterns. The table has half of that
workload, four nodes on 8 cores, two variants at a time. "Full" means that the limit of 12,000 operations in flight was reached.

| variant | p99 s: 4 s at 2,000/s | 10 s at 6,000/s | saturated/s, from second 28 |
| --- | --- | --- | --- |
| `3baa6b2` | 3.2 | full | 9,200 |
| Default C2 | 5.5 | full | 14,100 |
| C2 threads at nice 10 | 7.8 | full | 9,900 |
| No replay of the training | 8.4 | full | 17,400 |
| One C2 thread, no profiling while it has a queue | 5.7 | full | 14,800 |
| `SkipTier2IfPossible` and `dontinline` | 5.2 | full | 15,700 |
| **Medium**, three runs | 2.6; 5.3; 5.2 | 0.7; 3.1; 3.3 | 14,600; 15,100; not run |
| **Medium and `dontinline`**, two runs | 4.1; 2.5 | 1.3; 0.7 | 17,100; 12,700 |
| Medium, one C2 thread | 3.0 | 0.5 | 12,300 |
| Medium and `SkipTier2IfPossible` | 5.4 | 2.8 | 11,000 |
| Medium, C2 threads at nice 10 | 4.4 | 1.8 | not run |
| Medium, 16 times as many calls before C2 | 2.8 | 0.7 | not run |
| C1 only | 0.6 | not run | not run |

We expected the warm-up to finish C2's work before the load. It does little of it, probably because those compilations depend on classes that only the
training's client and chain initialize.

The whole workload on 16 cores, alternating, with the options that ship. Neither build sustained 15,000/s at a low latency on this host:

| build | 4 s at 5,000/s: p50; p99 s | completed/s of 15,000: next 10 s | next 6 s |
| --- | --- | --- | --- |
| `564d853` | 3.6; 10.7 | 10,738 | 15,288 |
| `3baa6b2` | 4.6; 14.6 | 5,716 | 5,552 |
| `564d853` | 2.6; 7.5 | 13,042 | 16,577 |
| `3baa6b2` | 5.0; 7.8 | 8,923 | 13,626 |

**Small shared hosts.** The load generator's C2 took over a core for the whole run, so `run` uses C1 on up to 8 cores. `equivocation.json` and
`lottery-stall.json` still missed P2 on 5 and 8 of these slowed cores. After the first 20 s compilation is under 5% of the profile, and a transfer takes over 2 ms,
so the offered rate exceeds the capacity. A young generation of 64 MiB changed nothing. With an update period, `equivocation.json` completed 1,135/s against 1,068.

On two cores, a restarted node gets a tenth of the CPU and needs 5 to 8 s. A quorum of three waits for it, which is probably why the integration test with two load shards
misses P2 there. An update period did not shorten that. On two slowed cores the unit tests, `field-faults.test.ts` and `flood.test.ts` passed;
`RelayedHelloIT`, `ReportSuppressionIT` and the equivocation test of `WorkloadIT` also failed there, for causes that we did not trace, and passed on 16 cores.

## Compiler

"Light" is C2 with little inlining and few loop optimizations. All variants had the cache, and none compiled eagerly.

| six nodes of one core, 300/s | p99 ms, seconds 1 to 10 | CPU, seconds 25 to 45 | p50 ms then | CPU at 900/s |
| --- | --- | --- | --- | --- |
| **C1** | 269; 235; 238 | 2.13; 2.05; 2.09 | 178 | 2.88; 2.97; 2.87 |
| Light | 315; 289; 273 | 2.03; 2.00; 1.99 | 179 | 2.74; 2.79; 2.73 |
| Light, waking at most every 2 ms | 336; 336; 302 | 1.70; 1.65; 1.73 | 208 | 2.44; 2.41; 2.31 |

| four nodes of two cores | CPU at 3,000/s, seconds 10 to 25 | p99 ms at 6,000/s, from second 45 | CPU then |
| --- | --- | --- | --- |
| C1 | 2.73; 2.76; 2.66 | 303; 274; 272 | 4.37; 4.17; 4.15 |
| **Light** | 2.73; 2.64; 2.71 | 254; 231; 245 | 3.92; 3.73; 3.73 |
| Default C2 | 3.68; 3.76; 3.74 | 251; 233; 229 | 4.00; 3.69; 3.68 |

On one core of a busy machine, default C2 took over half of the core for 20 s and a fifth after a minute. Larger inlining limits for C1 were within
the noise of one run. The wake interval's 29 ms include the lab's delay timers, which wait for the same wake-ups. It saved no CPU
on [separate machines](admission.md), so only nodes with an update period have one.

## Shared machines

`efficiency.json` on 16 cores from a cold start, two variants at a time on the 32. The third run of two variants hit the script's 65 s limit and has no result.

| variant | p99 ms at 15,000/s, seconds 4 to 11 | completed/s at 30,000/s, next 8 s | saturated/s, from second 23 |
| --- | --- | --- | --- |
| Default C2, no cache | 3,506; 11,272; 7,934 | 17,312; 16,896; 20,117 | 22,411; 23,109; 25,960 |
| **Light, cache** | 615; 1,531 | 20,583; 19,946 | 22,460; 23,042 |
| And parallel collector, 512 MiB young, pre-touched | 5,796; 639 | 20,079; 23,134 | 22,898; 23,126 |
| That heap and the cache, with default C2 | 7,123; 5,919; 5,177 | 14,824; 17,232; 16,840 | 22,256; 25,721; 27,203 |

The larger heap showed no gain. Default C2 may overtake the light one in runs longer than these 31 s. Alone on the machine, a later build with the
defaults saturated at 28,193, 30,094 and 33,473/s, at 308 to 338 µs, with about three cores idle.

## Threads

With four or more cores, socket threads now also serve the API: system calls, TLS, HTTP framing and the encoding of small answers. One profile of
a hot ledger's operator on a busy machine, at 4,000 transfers and reads a second, in percent of the process:

| thread | share | of which |
| --- | --- | --- |
| Core | 47 | history pages 22, proposing 6, certificates and answers 6, members' updates 4 |
| Verifiers | 22 | |
| Collector | 13 | |
| Sockets | 12 | encoding answers 2, writing 2, reading 5 |

The rate was not compared with and without the API's threads. Batches are still decoded on the core thread, where that is under 1%.

**Ledgers are not sharded over threads.** In this profile nearly all of the core thread's work belongs to one ledger, which a shard cannot split;
reading history on other threads would gain more. With eight ledgers on 16 cores, the idle cores suggest a gain of up to a quarter. It was not built, so
it has no measurement.

## Plumbing that stays

| candidate | reason |
| --- | --- |
| `PeerScheduler` with `PeerThrottle` | One shares idle time and the other limits a rate. They already share `RoundRobinQueue`. |
| `netty-resolver-dns` | It bypasses the system's resolver, and so `nsswitch.conf`. |
| Prometheus's `Histogram` | It synchronizes every sample, and there is one per call on one thread. |
| The JDK's HTTP client | It adds threads to a one-core node, and cannot refuse an address after resolving it. |
