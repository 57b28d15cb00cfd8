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
- **The warm-up regressed in every pair.** In the first 4 s, p99 was 3.3 to 6.1 s against 0.4 to 0.7; in the next 8 s, 0.8 to 2.5 s against 0.2 to 0.3. [The cause](cold-start.md) was found later.

## One ledger on a contended host

[A run at 3.2 times](hashing-stage.md#a-later-worse-measurement) could have been the host's doing or a regression since `9318ae04`. Three alternating pairs of `one-ledger` showed that it was the host:
`16d4a8f2` completed 84,800, 90,700 and 92,700/s, against 72,500, 86,600 and 89,300 for `9318ae04`.

## Release 0.4.0

Three alternating pairs per case, each case on a fresh 32-core virtual machine (AMD EPYC). All 18 promise checks passed, and no leader changed. The commits precede the release's last bug fixes.
"Host wait" is the seconds that the cores waited for their host during the whole run.

### One ledger, 32 cores

| Pair | Commit | Transfers/s | Server and generator µs | Busy cores | Host wait | p99 of the 5,000/s and 15,000/s phases, ms | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `0d0bfe35` | 15,242 | 436; 98 | 8.1 | 57 | 230; 63 | |
| | `413af1d2` | 77,386 | 212; 52 | 20.4 | 76 | 217; 84 | 5.08 |
| 2 | `0d0bfe35` | 15,533 | 395; 93 | 7.6 | 145 | 474; 135 | |
| | `413af1d2` | 66,207 | 216; 57 | 18.1 | 203 | 271; 105 | 4.26 |
| 3 | `0d0bfe35` | 17,910 | 364; 84 | 8.0 | 0.1 | 4,723; 1,094 | |
| | `413af1d2` | 88,120 | 198; 49 | 21.8 | 0.7 | 734; 72 | 4.92 |

- **The ratio of the medians is 4.98, and every pair exceeds the required 4.** The most delayed run is below 74,400/s, which is 4 times the 18,600/s from which that target was set.
- The rate falls with the host wait. The one undelayed run equals the earlier 86,048 to 89,150/s.
- The goal of 100,000/s is missed. In that run the busiest threads were two core threads, at 69 and 67%, and the leader's verifiers took 59 of the servers' 198 µs.

### The ramp, 16 cores

`0d0bfe35` ran saturated `efficiency`, and `0753d5d3` ran `efficiency-ramp`.

| Pair | Saturated | Server and generator µs | Within 360 ms | Its p99, and the next step's, ms | Server and generator µs | Ratio | Host wait |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 35,139/s | 326; 71 | 62,294/s | 320; 627 | 177; 43 | 1.77 | 4.5; 0.5 |
| 2 | 43,636/s | 274; 61 | 61,626/s | 238; 812 | 179; 45 | 1.41 | 0.6; 2.7 |
| 3 | 42,354/s | 281; 63 | 61,748/s | 358; 502 | 185; 46 | 1.46 | 0.1; 0.4 |

- **The ratio of the medians is 1.46, which misses the target of 1.5** (63,531/s). The earlier 1.57 came from a host that delayed the old release more. On this quiet one both releases were faster.
- The target lies between the steps of 62,200 and 68,500/s, so the ramp cannot show how near it is. The third run had only 2 ms of margin, and the second exceeded 360 ms at a lower step: 387 ms at 46,800/s.
- 13.8 to 14.2 cores were busy at the reported rate. The ramps' last steps completed 60,000 to 79,000/s.
- The p99 of the first 4 s was 827, 556 and 500 ms, against 3,990, 3,054 and 1,278 ms for the old release.

### The mixed workload, 16 cores

| Pair | Commit | Transfers/s | Server and generator µs | Busy cores | Host wait | p99 of the 2,500/s and 8,000/s phases, ms | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `0d0bfe35` | 17,689 | 614; 127 | 13.1 | 41 | 1,489; 1,335 | |
| | `68304078` | 25,282 | 391; 111 | 12.7 | 41 | 1,936; 1,454 | 1.43 |
| 2 | `0d0bfe35` | 26,544 | 446; 83 | 14.0 | 14 | 642; 803 | |
| | `68304078` | 38,179 | 284; 80 | 13.9 | 0.1 | 621; 354 | 1.44 |
| 3 | `0d0bfe35` | 28,794 | 422; 83 | 14.6 | 0.1 | 369; 180 | |
| | `68304078` | 38,626 | 288; 81 | 14.2 | 0.1 | 656; 265 | 1.34 |

- **The ratio of the medians is again 1.44, which misses the target of 1.5.** The only pair without host wait gave 1.34.
- Since `1f1be797`, the servers' median fell from 305 to 288 µs and the generator's rose from 69 to 81, so the total hardly changed. The hosts differed.
  The generator's `ForkJoinPool` threads took 10 µs; their work was not traced.
- **Most of the warm-up's regression is [gone](cold-start.md).** The first 4 s had 3.3 to 6.1 s before. The pair without host wait still has 656 ms against 369.
- The servers' busiest thread ran for 55 to 58% of the time in the undelayed runs, and waited for a core for 30%. So total CPU is the limit, and no single server thread.

### The published summary

These figures were not measured again. **The ratio of 1.46 was not confirmed:** on another machine, three ramps of 0.4.0 in steps of up to 30% reached 38,380, 40,000 and 52,000/s, and one run of 0.3.0 saturated at 52,761/s.
Other tenants slowed the first two pairs of `one-ledger`, the first pair of `efficiency-mixed`, and its second run of 0.3.0. The generator was 6 to 12 ms late at p99 in the ramp's reported steps, and up to 42 ms at saturation.
[Tiny updates](tiny-updates.md) has that case's runs.

| case | 0.4.0 | 0.3.0 | ratio | target |
| --- | --- | --- | --- | --- |
| `one-ledger`, saturated, 32 cores | 77,386; 66,207; 88,120/s | 15,242; 15,533; 17,910/s | 5.0 | 4 times: met. The goal of 100,000/s is **missed** |
| `efficiency-ramp`, highest rate with a p99 within 360 ms, 16 cores | 62,294; 61,626; 61,748/s | `efficiency`, saturated: 35,139; 43,636; 42,354/s | 1.46 | 1.5 times: **missed** |
| `efficiency-mixed`, saturated, 16 cores | 25,282; 38,179; 38,626/s | 17,689; 26,544; 28,794/s | 1.44 | 1.5 times: **missed** |
| Its p99 in the first 4 s after a start | 1,936; 621; 656 ms | 1,489; 642; 369 ms | 1.02 | |
| `tiny-updates`, p99 at 300/s on one-core nodes | 269; 273; 264 ms | 207; 200; 198 ms | 1.35 | |

The load generator shares the cores. The servers alone took this CPU time per transfer in the same runs:

| case | 0.4.0, µs | 0.3.0, µs | ratio | servers' share of the CPU in 0.4.0; 0.3.0 | target |
| --- | --- | --- | --- | --- | --- |
| `one-ledger` | 212; 216; 198 | 436; 395; 364 | 0.54 | 80%; 81% | |
| `efficiency-ramp` | 177; 179; 185 | 326; 274; 281 | 0.64 | 80%; 82% | |
| `efficiency-mixed` | 391; 284; 288 | 614; 446; 422 | 0.65 | 78%; 83% | |
| `tiny-updates` | 5,871; 5,535; 5,206 | 6,227; 5,898; 5,480 | 0.94 | | 0.75 times: **missed** |

Both efficiency cases keep 13 to 14 of their 16 cores busy. A fifth to a quarter of the servers' time in `tiny-updates` is the optimizing compiler's.
Much of the gain needs senders that repeat, for their request tags, which [session keys](../docs/protocol-sessions.md) have replaced.

## Release 0.5.0

`22cc4dc4` (old) and `b461974e` (new) alternated on one 32-core virtual machine (AMD EPYC), with [these commands](../docs/performance.md#methods), whose phases are shorter than the defaults. `one-ledger` ran only in [the second series](#the-second-series).
The host wait of each round of cases was 617, 708 and 1.6 s for the old release, and 1,646, 2.2 and 2.1 s for the new one, whose rounds had two more cases.
**So only pair 3 compares them.** The medians would give 2.7 times for `hot-destination`, which is the host's doing.

No check reported a violation. The old check exempted late transfers in `hot-destination` of pairs 1 and 2. An infinite p99 includes arrivals beyond `--max-in-flight`, which were never sent.

### The hot destination

| Run | Each step's completed/s: worst ledger's p99, ms | Server and generator µs at the highest timely step |
| --- | --- | --- |
| 1, old | 15,920: 971; 21,670: 2,146; 22,727: 32,899; 8,515: inf; 5,146: inf; 6,081: inf; 5,711: inf; 21,683: inf; 32,136: inf | 1,202; 216 |
| 1, new | 15,964: 293; 23,765: 301; 20,079: 4,719; 16,388: 11,600; 19,571: inf; 31,294: inf; 25,515: inf; 18,688: inf; 17,795: inf | 851; 137 |
| 2, old | 7,300: 46,924; 9,103: inf; 11,292: inf; 10,880: inf; 11,306: inf; 12,094: inf; 13,037: inf; 12,377: inf; 18,499: inf |  |
| 2, new | 15,934: 213; 23,840: 248; 26,686: 219; 28,703: 223; 31,604: 239; 35,145: 264; 38,230: 346; 41,695: 315; 44,710: 692 | 475; 85 |
| 3, old | 15,979: 229; 23,856: 220; 26,325: 291; 29,036: 412; 31,623: 276; 34,872: 303; 38,258: 330; 42,121: 373; 43,307: 2,343 | 451; 112 |
| 3, new | 15,911: 191; 23,875: 228; 26,495: 209; 28,903: 221; 31,845: 216; 34,629: 236; 38,653: 272; 41,730: 257; 43,271: 950 | 502; 92 |

- **The target of 1.3 times is missed:** 1.03 by completed transfers, and 1.10 by the offered step. The ramp ended too early to show the new release fail, but its last step completed only 43,271 and 44,710 of 46,500/s, and the target is 54,800.
- At 42,300/s the worst p99 fell from 373 ms to 315 and 257. At 46,500/s it fell from 2,343 ms to 692 and 950.
- Operator 0's core thread was the busiest in all runs. In the new release's quiet ones it ran for 67 and 70% of the last step and waited for a core for 24 and 20%, with 25.0 and 25.7 cores busy.

### A stalled leader or member

Only the new release ran these. The rate of 22,000/s was chosen as 60% of an earlier host's limit, and is half of this one's. [The old release's `slow-leader`](stalling-leader.md#measurements) ran on another host.

| Case | Run | Healthy p99, and the worst ledger's, ms | Stalled, ms | Completed/s while stalled | Longest wait, ms |
| --- | --- | --- | --- | --- | --- |
| `slow-leader` | 1 | 9,347; 9,634 | 3,320; 3,703 | 27,356 | 4,184 |
| | 2 | 166; 173 | 332; 391 | 21,916 | 504 |
| | 3 | 152; 159 | 263; 295 | 21,865 | 402 |
| `slow-member` | 1 | 19,956; 20,185 | inf; inf | 15,685 | inf |
| | 2 | 160; 170 | 279; 317 | 21,988 | 436 |
| | 3 | 154; 161 | 265; 276 | 21,843 | 365 |

In every run the stalled operator gave up the ledger that it led, within 0.8 s of the first stall on the quiet host, and took it back later. Run 1 had collapsed before any stall.

### The efficiency ramp and tiny updates

| Run | Each step's completed/s: p99, ms | Server and generator µs at the highest timely step |
| --- | --- | --- |
| 1, old | 14,695: 2,148; 29,859: 530; 40,474: 439; 45,509: 621; 50,021: 958; 51,140: inf; 51,194: inf; 54,832: inf; 54,750: inf; 58,632: inf |  |
| 1, new | 13,590: 1,925; 30,651: 1,560; 32,050: inf; 31,786: inf; 40,852: inf; 39,527: inf; 42,971: inf; 32,920: inf; 38,879: inf; 38,649: inf |  |
| 2, old | 13,709: 2,560; 30,336: 1,043; 35,546: 3,754; 30,244: inf; 44,016: inf; 51,108: inf; 46,107: inf; 51,120: inf; 58,364: inf; 60,636: inf |  |
| 2, new | 14,878: 309; 29,826: 156; 40,499: 291; 47,706: 192; 51,987: 168; 55,857: 200; 60,382: 357; 68,627: 241; 74,483: 327; 83,459: 396 | 151; 42 |
| 3, old | 14,879: 413; 29,789: 199; 41,647: 341; 47,050: 219; 51,245: 182; 55,904: 206; 61,322: 424; 66,060: 368; 70,191: 960; 79,950: inf | 199; 48 |
| 3, new | 14,929: 328; 29,781: 164; 42,106: 175; 46,558: 146; 51,450: 186; 55,988: 182; 60,916: 283; 64,804: 499; 75,404: 825; 86,379: 456 | 188; 47 |

The p99 is not monotonic in the rate, so two quiet runs of one commit differ by two steps. The generator was 6 ms late at p99 in the old release's reported step, and 28 and 10 ms in the new one's.

`tiny-updates` ran at the same time on the other 16 cores. Its p99 was 269, 266 and 266 ms for the old release, and 350, 270 and 270 for the new one. The servers took 5,799, 5,503 and 5,341 µs, against 6,058, 5,437 and 5,403.

### The second series

`22cc4dc4` (old) and `20a08227` (new) alternated on a fresh 32-core virtual machine, with a steeper and longer ramp. The host wait of each round was 12.3, 9.9 and 0.8 s for the old release, and 6.4, 2.7 and 2.0 s for the new one, whose rounds had two more cases. No round was starved.
No check reported a violation. The old check marked ledgers as overloaded in every run, and exempted no late transfer.

| Run | `hot-destination` at 16,000, 28,000, 38,500, 42,300, 46,500, 51,200 and 56,300/s. Completed/s: worst ledger's p99, ms | Server and generator µs at the highest timely step |
| --- | --- | --- |
| 4, old | 15,849: 226; 27,283: 428; 25,717: 17,302; 34,571: 18,219; 38,328: inf; 40,785: inf; 43,167: inf | 765; 157 |
| 4, new | 15,926: 193; 27,769: 247; 37,971: 524; 42,080: 328; 37,255: 3,752; 42,578: 6,390; 47,603: inf | 506; 97 |
| 5, old | 15,888: 206; 27,504: 365; 27,220: 16,122; 33,540: 16,450; 35,626: inf; 41,966: inf; 41,503: inf | 752; 153 |
| 5, new | 15,912: 195; 27,785: 276; 36,077: 1,163; 34,479: 3,752; 40,133: 6,914; 43,425: 7,176; 47,629: inf | 758; 127 |
| 6, old | 15,861: 186; 27,599: 317; 26,877: 16,712; 34,998: 15,860; 37,579: inf; 41,282: inf; 42,260: inf | 752; 149 |
| 6, new | 15,875: 191; 27,703: 262; 37,564: 408; 34,170: 3,408; 39,598: 6,685; 42,708: 7,242; 48,423: inf | 565; 111 |

- The pairs' ratios are 1.54, 1.01 and 1.36, and that of the medians is 1.37. **This does not establish the target of 1.3 times.** No step lies between 28,000 and 38,500/s, so the old limit is anywhere in that interval, and the old release reached 42,121/s on the gradual ramp. No run of the new release met the limit above 44,710/s.
- At 38,500/s, after that step of 38%, the worst p99 was 16 to 17 s in the old release and 0.4 to 1.2 s in the new one.
- Operator 0 again had the busiest thread. In the new release it ran for 66 to 68% of the time and waited for a core for 23 to 24%, with 24.6 to 25.4 cores busy at the highest timely step.

| Run | `one-ledger`, each step's completed/s: p99, ms | Server and generator µs in the last step |
| --- | --- | --- |
| 4, old | 14,883: 66; 85,306: inf; 93,747: inf | 191; 48 |
| 4, new | 14,884: 58; 88,998: inf; 97,095: inf | 148; 44 |
| 5, old | 14,866: 72; 83,343: inf; 93,034: inf | 192; 49 |
| 5, new | 14,903: 55; 89,418: inf; 99,483: inf | 146; 43 |
| 6, old | 14,867: 62; 86,168: inf; 94,569: inf | 190; 47 |
| 6, new | 14,892: 54; 89,990: inf; 98,847: inf | 143; 42 |

The stalls ran at 27,000/s, on the new release only.

| Case | Run | Healthy p99, and the worst ledger's, ms | Stalled, ms | Completed/s while stalled | Longest wait, ms |
| --- | --- | --- | --- | --- | --- |
| `slow-leader` | 4 | 212; 221 | 462; 618 | 26,909 | 837 |
| | 5 | 202; 209 | 488; 590 | 26,822 | 770 |
| | 6 | 205; 213 | 396; 528 | 26,914 | 741 |
| `slow-member` | 4 | 206; 213 | 329; 381 | 26,857 | 480 |
| | 5 | 205; 213 | 316; 371 | 26,851 | 451 |
| | 6 | 205; 213 | 392; 520 | 26,971 | 813 |

In every run the stalled operator gave up the ledger that it led, and took it back later. The p99 of single seconds was highest in the first two of the stalls, except in run 5 of `slow-member`.
