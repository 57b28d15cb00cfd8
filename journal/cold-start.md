# The first seconds of traffic

## Problem

In `efficiency-mixed`, the p99 of the first 4 s was [3.3 to 6.1 s](capacity-benchmarks.md#the-mixed-workload), against 0.4 to 0.7 s for `0d0bfe35`.

## The commit window stayed at its minimum

In slow runs the median recovered after a second, while the transfers of one or two ledgers waited for three more. A log of `CommitWindow` showed why:

| Seconds after the first transfer's update | Window | Its limit by execution cost | Commit delay, ms |
| --- | --- | --- | --- |
| 0 | 16 | 16 | 100 |
| 0.2 | 16 | 6,321 | 143 |
| 1.6 | 26 | 12,288 | 63 |
| 2.2 | 109 | 12,288 | 50 |
| 4.3 | 564 | 12,288 | 170 |

A process's first result takes over 19 ms to execute if it has to load classes and wait for a core. That one sample set the limit to 16 items. The next corrected the limit, but the window
regained only a sixteenth per commit, and the queue, which holds two windows, refused the rest. A stall of a second had the same effect: it shrank the window to about 100.
Release 0.3.0 has the same rule; why it suffered less often is not established.

- A window that no delay has shrunk now follows its limit upwards.
- After a timely commit, a small window jumps to the size whose delay would be tolerated even if its items were the only cause. That uses the items that were in flight with the update, so stale delays do not compound.

## The optimizing compilers took half of the machine

They used 6.6 of 12 cores in seconds 1 to 4, and 5.4 to 6.1 in `0d0bfe35`. We first suspected the training's new compiler options, which was wrong.
p99 in ms of the first 2 s at 2,500/s, on 16 cores of a virtual machine whose host delayed it, without the window's changes:

| Variant | Three runs |
| --- | --- |
| `0d0bfe35` | 2,445; 1,457; 2,031 |
| `30982149` | 2,896; 2,808; 6,054 |
| The training's old compiler options | 4,045; 4,436; 3,260 |
| `tarnwell.optimizeEarly` | 6,144; 2,644; 560 |
| One C2 thread per node | 1,859; 3,457; 1,807 |
| **C2 at niceness 19** | 2,376; 1,117; 958 |
| And `optimizeEarly` | 2,341; 2,464; 1,494 |
| And the old training instead | 558; 651; 2,787 |

Only the niceness was better in every run, and the large nodes of a shared host now have it. Optimizing before the traffic does not work: with `optimizeEarly` and `SkipTier2IfPossible`,
C2 still took 30 core-seconds in the first 8 s of traffic, against 38, and the start took 19 s instead of 11.

## Both changes

`16d4a8f2` with and without them, alternately, on 12 cores of a busy machine with the options of 16. Every promise check passed. The host withheld 26 core-seconds in the first run, and at most 4 in the others.

| | p50; p99 in ms of 4 s at 2,000/s | p99 of the next 3 s at 6,000/s |
| --- | --- | --- |
| Before | 2,177; 6,808 and 606; 6,775 and 641; 6,906 | 3,764; 3,494; 3,635 |
| **After** | 296; 809 and 562; 1,697 and 334; 1,452 | 1,383; 680; 1,649 |

[Against `0d0bfe35` on 16 cores](capacity-benchmarks.md#the-mixed-workload-16-cores), the first 4 s now have a median p99 of 656 ms against 642. **Not measured:** the window's gain alone, and what the niceness alone does to the saturated rate. The window's first rule alone did not help one run on a slow host, which led to the second.

One saturated profile, without the niceness, offered no cheap gain: signature checks took 28% of two nodes, C2 11%, SHA-256 10%, and nothing else 3%.

## At national size

- **The leader changes of the first minute** preceded the traffic by two minutes. In the 10 s after the first block, members logged 1,545 suspicions for a timeout or a disconnection.
  In those seconds, every node loaded its genesis wallets and dialed the whole mesh, with single events of 0.3 to 3.5 s on its core thread. Nearly all later suspicions, about 1,400, were requested: leaders handing back.
  It happens once in a network's life, and was not changed.
- **47 s of compiling** after a one-core node's restart is the time until its compilers were idle. C2 runs at niceness 15 there, and the median machine was 76 to 88% busy. The node served from second 14. Not changed.
