# The optimizing compiler on one core

## Problem

One-core nodes ran only C1, because C2 [slowed their first minute](node-jvm.md) and seemed to save little. Most machines of a national network have one core, and their load sets the linger.

## Method

`tiny-updates.json` at 300 transfers and reads a second, on six pinned one-core nodes. Each node of a run had other options, so that the variants shared the traffic and the host.
Figures are percentages of a core from the scheduler's statistics, in single runs on a shared machine. Nodes 0 and 1 have up to 4 points more work than the others.
"Medium" is the inlining and loop limits of `bin/lib/shared-compiler.options`, and "light" those of shared hosts.

## Options

The first run had the old cache, and C2's thread in `SCHED_IDLE`.

| Variant | Core thread, seconds 35 to 60 | C2: seconds 0 to 15 | 15 to 35 | 35 to 60 |
| --- | --- | --- | --- | --- |
| C1 | 32.5 | | | |
| Default C2 | 20.1 | 50 | 23 | 19 |
| **Medium** | 17.1 | 23 | 9 | 8 |
| Light | 26.6, then 21.5 | 14 | 5 | 4 |
| Medium, `SkipTier2IfPossible` | 20.7 | 18 | 10 | 6 |
| Medium, low thresholds | 20.3 | 39 | 20 | 9 |

So optimized code takes **over a third** off the core thread. Earlier runs saw less, because they counted the compiler's own time.

- **`SCHED_IDLE` stalls the node.** That run had three pauses of about 1 s, with leader changes, and a p99 of 913 ms. In the next, only the node with that policy paused, for 241 ms; those at niceness 10 and 19 did not.
  Safepoints were reached within 0.2 ms, so the cause is probably a lock that the idle thread held. We chose 15, at which a saturated node still gives the compiler 3.5%.
- **`SkipTier2IfPossible` was rejected** without a measurement of its restart: a method is interpreted while it waits for C2.
- **The training was unlike a small node.** Its threads and update period followed the building machine. Now four of its six nodes have no socket or verifier threads, and it uses the medium limits, so that the methods that it compiles are those that a node compiles.
- **A trained method reaches C2 only at a notification,** which came every 2,048 calls. At 128, C2's share of seconds 15 to 35 fell from 12 to 7%.
- **And only once every class in its profile is initialized,** which included the training's client and chain. The training now lists its 4,800 initialized classes, and the warm-up initializes them.
  C2's time before the traffic rose from 4 to 10 s, and its share of the first 15 s fell from 46 to 24%. The p99 of those seconds was 254 ms in that run, and 278 to 393 in later ones.
- Lower thresholds for code without a profile, such as the generated codecs, took the core thread from about 23 to 20.5.
- Compiling without uncommon traps took a quarter longer for no visible gain, and was dropped. Only about 80 methods were deoptimized. Larger inlining limits doubled the time, also without a gain.

## What it costs

`/ready` follows after 20 to 28 s instead of about 10. C1 takes 3.7 s of a start instead of 1.5, at normal priority.
A node that was killed under load and restarted was [bypassed](slow-members.md) for over 10 s. It took part in all six ledgers, whose p50 and p99 were 326 and 479 ms while it was dead, 324 and 466 in the next 10 s, and 215 and 382 after that.
The same restart with C1 alone was not run. Under a CPU quota, the compiler's priority has no effect.

## What remains

C2 still takes 5% of the core in seconds 15 to 35 of traffic, and 2 to 3% in the following 20 s. About half of that is trained methods that the warm-up left at tier 2.
The rest is lambdas, generated codecs and the lab's wrappers, which the cache has no profile for. Four other sets of thresholds and notification intervals left 4.4 to 8.8% in those seconds, against 5.7; `SkipTier2IfPossible` left 4.3, and doubled the core thread's time in the start.
Compiled code in the cache would remove it; JDK 25 stores none.

The nodes of a shared host do not initialize the trained classes. One cold run each of `efficiency.json` on 12 noisy cores showed no clear effect of that, or of the training's compiler options:

| Variant | p99 at 15,000/s in seconds 4 to 12, ms | Saturated in the next 8 s, per second |
| --- | --- | --- |
| As it ships | 1,014 | 28,465 |
| With `tarnwell.optimizeEarly` | 2,802 | 34,135 |
| The training's old compiler options | 4,026 | 31,266 |

## Independent test

The warm-up initializes classes beside the first traffic, so a cycle of initializers could deadlock or leave a constant null. A bytecode search, three calls deep, looked for cycles among the libraries' listed classes.
The risky one is Netty's `HttpHeaders` and `EmptyHttpHeaders`, which `NodeServer.loadClasses` happens to initialize before any other thread runs.
The seven that remain for the warm-up have subclasses that are reached only through their superclass. A library upgrade can change that, and no test checks it.
