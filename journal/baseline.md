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
