# Baseline

The tag `baseline` is commit `ac88a3320528`: the first version that passed `smoke.json`, before any speed work.
It has only the locked commit path, every replica checks every signature, and all JVMs use default tiered compilation.

Hardware: one otherwise idle virtual machine with 32 AMD EPYC cores, 125 GiB and one virtual disk. Syncs and TLS are on,
and the load generator shares the cores. Phases come from `benchmarks/ramp`.

## efficiency.json on 16 cores

Two runs with rising rates, 7 s per rate after a warm-up.

| offered/s | completed/s | p99 ms | server cores | CPU µs per transfer |
| --- | --- | --- | --- | --- |
| 5,000 | 4,997 | 108 | 12.0 | 2,400 |
| 10,000 | 10,003 | 116 | 10.8 | 1,080 |
| 20,000 | 19,554 and 19,320 | 316 and 374 | 11.5 | 590 |
| 24,000 | 23,592 | 729 | 12.2 | 515 |
| 28,000 | 26,337 | 1,229 | 12.2 | 460 |

The highest rate with p99 under 1 s is 24,000/s. Server CPU hardly depends on the rate: updates are not paced, so at a
low rate they are small and many, and the optimizing compiler takes 1 to 3 more cores throughout.

## 100 operators and 500,000 wallets on 32 cores

A first run that began at 500/s failed after 10 s. The cold JVMs answered slowly, the client opened a connection per
batch, and the load generator reached its limit of 20,000 file descriptors. With 55 s of warm-up at 100/s and 300/s it
sustained 1,000/s on 22 cores, 7 of them compiling, and fell behind at 2,000/s.

`hundred.json` later ran three times, alternating with `b2fd8d4`. Phases are `RATE:SECONDS`; cells are p99 in ms and server
CPU in ms per transfer.

| `baseline`: 100:30 300:25, then 12 s each | 500/s | 750/s |
| --- | --- | --- |
| run 1, with 1,000/s and 1,500/s in place of 750/s | no report: out of file descriptors at 1,500/s | |
| run 2 | 81, 47.5 | 270, 37.8 |
| run 3 | 80, 47.8 | 238, 38.2 |

The highest measured rate with p99 under 1 s is 750/s, on 28 cores. Run 1 had 447 to 2,077 operations in flight at
1,000/s, and lost 2.4 cores to other tenants of the host, so the true limit may be near 1,000/s.

| `b2fd8d4`: 500:20 1000:15, then 12 s each | 2,000/s | 3,000/s | 4,000/s | 6,000/s | 8,000/s |
| --- | --- | --- | --- | --- | --- |
| run 1 | 168, 6.6 | 176, 5.3 | 237, 4.8 | 318, 3.7 | 749, 3.1 |
| run 2 | 169, 6.4 | 173, 5.2 | 186, 4.5 | 237, 3.5 | 292, 3.0 |
| run 3 | 179, 6.7 | 178, 5.4 | 183, 4.4 | 230, 3.5 | 285, 2.9 |

One run of `60fa96f` with 1000:15 3000:15 6000:10 and 12 s per further rate had a p99 of 351 ms at 8,000/s, 1,168 ms at
10,000/s and 2,585 ms at 12,000/s, and completed 12,808/s at 14,000/s.

## peak.json as 400 processes

`baseline` ran once, at 100/s. After 20 s it had offered 2,008 transfers and had 2,636 operations in flight, and then the
load generator ran out of file descriptors. `a147ef7` used the ramp 500:15 1000:15 2000:12 and then 15 s per rate; cells are
as above.

| `a147ef7` | 1,000/s | 2,000/s | 3,000/s | 4,000/s | 5,000/s | 7,000/s | completed/s at 7,000/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| run 1 | 680, 14.7 | 729, 8.5 | 941, 6.6 | 1,000, 5.5 | 1,201, 4.7 | 1,804, 3.7 | 6,748 |
| run 2 | 736, 14.4 | 802, 8.5 | 895, 6.5 | 921, 5.0 | 1,021, 4.5 | 1,435, 3.6 | 6,749 |
| run 3 | 680, 14.2 | 753, 8.4 | 907, 6.6 | 951, 5.3 | 1,049, 4.6 | 1,348, 3.7 | 6,774 |

The servers used 25 cores at 7,000/s; the ramp ended before saturation. The largest node had 290 MiB.

Later, `baseline` alternated with `543c651` three times. With the ramp 25:20 50:20 100:30, `baseline` kept up in each run: it
never showed more than 12 operations in flight. So its first failure came from the cold start. But no run finished the final check
before the timeout of 270 s, and each time the load generator was out of file descriptors when it was stopped. So there is no
report and no verdict, and higher rates were not tried. Start, 4,600 transfers and the unfinished check took 7,089 to 7,695
CPU seconds; a whole run of `543c651`, with over 600,000 transfers, took 5,179 to 5,562.

`543c651` used the ramp of [docs/performance.md](first-release-performance.md#one-machine). Cells are completed/s, p99 in ms and server
CPU in ms per transfer. A p99 is unbounded once over 1% of the arrivals are not sent. The checker passed in each run.

| offered/s | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| 1,000 | 975; 665; 13.9 | 976; 693; 13.8 | 976; 670; 13.4 |
| 2,000 | 1,939; 798; 8.6 | 1,922; 848; 9.0 | 1,944; 715; 8.2 |
| 3,000 | 2,926; 868; 6.5 | 2,929; 873; 6.5 | 2,931; 836; 6.3 |
| 4,000 | 3,876; 922; 5.5 | 3,918; 938; 5.6 | 3,905; 915; 5.3 |
| 5,000 | 4,731; 1,419; 5.0 | 4,859; 1,308; 4.9 | 4,905; 963; 4.5 |
| 7,000 | 6,683; 1,790; 3.9 | 5,557; 8,421; 4.5 | 6,697; 1,554; 3.7 |
| 9,000 | 8,286; 2,984; 3.2 | 6,804; unbounded; 3.8 | 7,497; 8,520; 3.4 |
| 11,000 | 9,146; 6,320; 3.1 | 8,162; unbounded; 3.1 | 7,711; unbounded; 3.3 |
| 13,000 | 8,845; 8,471; 3.0 | 8,818; unbounded; 2.9 | 8,556; unbounded; 3.0 |
| 16,000 | 9,115; unbounded; 2.9 | 8,983; unbounded; 2.8 | 8,146; unbounded; 3.1 |
| median node; largest, MiB | 161; 300 | 162; 291 | 162; 293 |
| takeovers | 0 | 0 | 1, blameless |

The machine saturates at 8,500 to 9,100/s, with 25 to 28 cores in the servers and 2 to 3 in the generator. Three things are
unexplained:

- Run 2 fell behind at 7,000/s, where all three runs of `a147ef7` kept up. The next table rules out
  [the submission window](overload.md#starved-submissions).
- In run 1 the generator lagged by 1.5 s at 11,000/s and 11 s at 16,000/s, so the servers saw less than the offered rate.
- Run 3's takeover had an outage of 0.1 blocks. Its logs were not kept, so we do not know whether the cold start or the overload
  caused it.

`bae0482` then alternated with and without the window (`MIN_LIMIT` at its maximum), on another such machine and with the
steeper ramp 500:15 1000:10 3000:10 5000:12 7000:15 9000:12. All six runs passed. Cells list the three runs.

| offered/s | without: completed/s | p99 ms | with: completed/s | p99 ms |
| --- | --- | --- | --- | --- |
| 1,000 | 989, 990, 993 | 797, 816, 924 | 993, 990, 942 | 1,138, 1,011, 1,937 |
| 3,000 | 2,662, 2,718, 2,639 | 2,096, 1,803, 2,396 | 2,459, 2,849, 2,503 | 2,773, 906, 3,232 |
| 5,000 | 4,446, 3,349, 4,431 | 2,961, 13,304, 4,686 | 4,332, 4,842, 4,408 | 5,198, 1,001, 5,784 |
| 7,000 | 5,589, 5,304, 5,479 | 14,590, unbounded, 10,641 | 6,072, 6,507, 5,775 | 8,774, 1,979, 11,469 |

Both versions fall behind, and the window completes more at 7,000/s. Its three runs are worse at 1,000/s, where their
servers also used more CPU during the cold start; we did not find out why. Five of the six runs missed 1 s at 3,000/s, far
from the series above. The warm-up was shorter and the virtual CPUs waited 171 to 349 s per run for the host, and we did not
separate the two.

## efficiency.json against later versions

Each round ran `baseline`, `7691afd` and PostgreSQL in turn on the same 16 cores, with the ramp 10000:15 20000:20 and then
8 s per rate. Cells are p99 in ms and server CPU in µs per transfer.

| offered/s | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| 20,000 | 137, 562 | 393, 518 | 107, 540 |
| 24,000 | 279, 479 | 481, 450 | 150, 471 |
| 28,000 | 316, 423 | 638, 413 | 159, 414 |
| 32,000 | 2,347, 421 | 1,466, 385 | 271, 367 |
| 36,000 | 19,186, 347 | 23,183, 384 | 244, 324 |
| 40,000 | unbounded, 342 | unbounded, 459 | 612, 307 |
| 44,000 | unbounded, 324 | unbounded, 371 | 890, 302 |
| completed/s at 44,000 | 37,270 | 30,360 | 42,775 |
| `baseline`, completed/s at 28,000 | 8,714 | 7,848 | 6,326 |
| PostgreSQL/s with 24; 32; 48 clients | 5,430; 5,724; 5,481 | 4,644; 5,197; 5,055 | 5,939; 6,335; 5,557 |

PostgreSQL's rate ranks the rounds in the same order, so part of the spread is the host's. In run 1 the generator itself
lagged by 338 to 766 ms from 32,000/s to 40,000/s, and took 4 cores; the cause is unknown.

A mistake in this ramp: a cold `baseline` collapses at 10,000/s and never recovers, so those runs do not show its
capacity. With 1000:8 3000:8 5000:12 10000:10 and then 8 s per rate, its p99 was 187 ms at 15,000/s, 525 ms at 20,000/s and
1,132 ms at 24,000/s, a little worse than the first table. Only one of three such runs has a report, because they went on
to [an overload](overload.md#against-the-baseline).

PostgreSQL peaks near 32 clients: one sweep gave 1,771, 2,911, 4,344, 5,220, 4,577 and 4,231/s with 4 to 128. Its clients
are closed-loop, and its servers use only about 5 of the 16 cores, presumably because the hottest rows stay locked
across syncs.

## efficiency.json with a warm-up that both survive

The rounds were repeated with `39cdf19` and the commands of [docs/performance.md](first-release-performance.md#efficiency). Both
versions got the same ramp, which ended at 28,000/s for `baseline`. Cells are as above. The checker passed in every run.

| offered/s | `baseline` run 1 | run 2 | run 3 | `39cdf19` run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 97, 2,119 | 79, 1,964 | 85, 2,044 | 47, 1,815 | 44, 1,776 | 41, 1,643 |
| 10,000 | 161, 1,094 | 130, 1,014 | 143, 1,035 | 55, 945 | 51, 904 | 53, 882 |
| 15,000 | 264, 766 | 159, 731 | 187, 731 | 79, 696 | 68, 659 | 71, 666 |
| 20,000 | 1,952, 654 | 285, 575 | 582, 585 | 115, 546 | 106, 553 | 119, 546 |
| 24,000 | 86,901, 781 | 387, 481 | 630, 500 | 169, 471 | 140, 477 | 131, 469 |
| 28,000 | unbounded, 1,504 | 1,048, 442 | 1,235, 451 | 276, 424 | 195, 420 | 170, 414 |
| 32,000 | | | | 291, 378 | 1,030, 394 | 252, 366 |
| 36,000 | | | | 1,889, 370 | 818, 347 | 673, 339 |
| 40,000 | | | | 2,374, 328 | 615, 309 | 379, 301 |
| 44,000 | | | | unbounded, 357 | 1,235, 294 | 754, 286 |
| 48,000 | | | | unbounded, 311 | 991, 271 | 1,356, 284 |
| completed/s at the last rate | 7,056 | 26,642 | 26,847 | 41,070 | 47,644 | 45,127 |
| median node, MiB | 1,408 | 657 | 796 | 588 | 567 | 561 |
| PostgreSQL/s with 24; 32; 48 clients | | | | 5,972; 5,972; 5,750 | 5,649; 5,797; 5,111 | 5,619; 6,121; 5,618 |

By medians, the rate under 360 ms rose 2.1 times, the rate under 1 s 1.3 times, and the highest throughput 1.7 times. The last
is approximate, because in two runs each version's throughput was still rising when its ramp ended.

At equal rates from 20,000/s to 28,000/s, server CPU per transfer is only 1 to 8% below that of `baseline`'s two good runs.
Both versions keep 11 to 12 cores busy there, so this figure mostly reflects the rate, and the gain shows as latency.

Above 32,000/s the p99 is not monotonic: run 2 exceeded 1 s at 32,000/s and met it at 48,000/s. The document counts only the
rates before the first miss. In run 1 the generator again lagged, by 492 ms at 40,000/s and 1,499 ms at 44,000/s.

## Age

`baseline` has neither `tarnwell-lab age` nor rotation, so a newcomer's first vote cannot be compared.
`benchmarks/time-restart` uses what both versions have. It makes 500,173 transfers among the 500,000 wallets of one ledger at
8,000/s, reads, checks, stops and restarts. The baseline's `cluster up` could not load the lab's node class, so its
`bin/tarnwell` got `$build_directory/lab/*` on the class path; nothing else differs from the tag. The runs alternated on 16
cores, and the checker passed in each.

| | `baseline` run 1 | run 2 | run 3 | `d806061` run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- | --- | --- |
| restart to a verified balance, s | 13.9 | 12.8 | 11.6 | 6.9 | 6.3 | 6.2 |
| later `wallet balance`, median of 3, s | 1.32 | 1.03 | 1.01 | 1.18 | 1.02 | 0.99 |
| read p99, ms | 15.4 | 13.8 | 13.7 | 17.3 | 15.3 | 16.0 |
| allocated bytes per transfer on one node | 1,224 | 1,217 | 1,213 | 954 | 955 | 950 |
| largest node, MiB | 695 | 700 | 691 | 740 | 732 | 718 |

The restart takes half as long and the data is 22% smaller. Reads did not gain: their p99 was about 2 ms higher in each pair,
and nodes use about 5% more memory. The bytes include the genesis wallets and three nearly idle ledgers. The page cache was
warm. `baseline` was not run at 10 million entries, where filling the ledger alone takes over 10 minutes per run.
