# Measurements of the first release

These runs are of commit `0acc51e` or earlier, before leader failover. Some of their workloads exist only in that commit.
[docs/performance.md](../docs/performance.md) has the current figures.

Every run has syncs on and TLS between nodes, and its clients verify every receipt. Latency runs from a transfer's
scheduled arrival to the verified receipt of both sides. [journal/roofline.md](roofline.md) has the hardware limits.

## Separate machines

The commands are those of [Several machines](../docs/lab.md#several-machines), with 8 or 10 load shards on 8 cores each. The 400
operators have one AMD EPYC virtual machine each and 500 cores in all; the busiest get 2 to 8, and the fastest machines.
The machines differ in speed by up to a factor of two, and their traffic passes through a tunnel that uses their own
cores. Each row is a single run.

| workload | round trip | p50 ms | p99 ms | target | checker |
| --- | --- | --- | --- | --- | --- |
| `peak.json`: 20,000/s for 120 s | 40 ms | 204 | **304** | 300, missed | passed |
| `peak-concentrated.json`: 10,000/s for 15 s | 40 ms | 213 | 313 | | passed |
| the same at 20,000/s for 35 s | 40 ms | 226 | **441** | 300, missed | passed |

Every payable transfer completed, and none was refunded. A transfer costs 6.0 to 6.9 ms of server CPU. The first row is
from commit `d92fa53`, which predates the [socket threads](../docs/configuration.md#limits) of large nodes.

The next tables are one run of `peak-combined.json` at commit `04dc545`, without the 16 slowest of 350 one-core machines.
All 7.7 million transfers got a verified answer, none was refunded, and each of the 8 shards' checks passed. **The shard
reports were lost before `merge`.** So no ledger's total was compared with all shards' transfers, and the latencies are
those that one shard printed for its eighth of the senders.

| phase | round trip | p50 ms | p99 ms | target |
| --- | --- | --- | --- | --- |
| 20,000/s for 120 s | 40 ms | 216 | **338** | 300, missed |
| 20,000/s for 20 s | about 2 ms | 67 | **183** | 50, missed |
| 60,000/s for 15 s | 40 ms | 2,343 | 4,035 | 1,000, not shown |

The last row measures the load generator, which started transfers 3,752 ms late at the 99th percentile and completed
about 46,000 a second. It has more threads now, but the network's latency at 60,000/s is not measured.

| fault at 20,000/s | blocks until the winner sent its claim | slowest transfer | `unaffected_p99_ms`, target 507 |
| --- | --- | --- | --- |
| 5 machines lose power, and restart after 9 s | 2.2 to 2.3 | 46 s | 354 |
| a cheater on 30 quorums equivocates | 0.1 | 15 s | 484 |
| 31 operators vanish on a congested chain | 23 ledgers 2.2 to 2.3, 8 ledgers 4.0; 27 blameless freezes 5.0 to 5.1 | 65 s | 49,742, missed |

A ledger serves again once a block holds the claim. The five machines were ready 23 to 41 s after their restart. The last
row misses because a ledger that loses two of its five members pauses, and counts as unaffected.

Seven network trips take 140 ms of each transfer at 40 ms. The rest is pacing and queueing on one-core machines, which are
46 to 57% busy at the median, mostly with the fixed cost of small updates. Twelve machines handle each transfer, so the
few that lose time to other tenants set the tail: [journal/commit-speed.md](commit-speed.md).

## Outages

```sh
bin/tarnwell-lab run workloads/outage/vanish.json
```

An outage runs from the fault until clients have verified a debit and a credit of the ledger's next epoch. These runs
have real 10 s blocks and 10 to 128 operators on one 32-core AMD EPYC virtual machine, which was idle only for
`cascade-seats` and `cascade-takeovers`. The cascades ran twice and the rest once. The checker passed in each, and no
honest operator lost stake.

| workload | case | outage in blocks | target |
| --- | --- | --- | --- |
| `fraud` | Equivocation with two accomplices, at 5,000 transfers/s on that ledger | 1.7; the accomplices' own ledgers 1.8 and 1.9 | 2 |
| `vanish` | The operator vanishes. | 2.6 | 4 |
| `withheld-reveal` | The same, and a member withholds its secret. | 5.4 | 6 |
| `crash-before-claim` | The same, and one winner crashes before its claim. | 4.1 | 5 |
| `crash-after-claim` | The same, and two winners in turn crash after their claims. | 9.3 for three takeovers | 4 for each |
| `dead-member` | One member of 5 is killed. | none; the slowest transfer of the other ledgers took 257 ms | none |
| `cascade-seats` | A cheater on 30 quorums; 100 operators at 5,000/s | 0.8 to 1.0 | 2 |
| `cascade-seats-small` | The same; 40 operators at 1,000/s | 0.3 to 1.2; all 30 rotations were on the chain after 2.4 to 3.5, in the runs below | 4 for all 31 |
| `cascade-takeovers` | 31 of 128 operators vanish at 3,000/s, on a congested chain. | 3 ledgers 2.6 to 2.7, 10 ledgers 4.6 to 4.8, 18 ledgers 6.6 to 7.2; 34 blameless freezes 5.6 to 7.1 | 4 with all members alive, else 8 |

- The three groups of the last row fit 0, 1 and 2 dead members; the report does not count them.
- Each further crash also pauses the ledgers that it leaves with too few members. In `crash-after-claim` one of those took 10.6 blocks.

The 30 rotating ledgers should pause for 1 s at most. These runs had a `--rate` and some of that machine's cores. The figure
is the slowest transfer between ledgers that the cheater did not operate.

| operators | transfers/s | runs | cores used by servers | before the fault | after it |
| --- | --- | --- | --- | --- | --- |
| 40 | 120 | 3 | 3.4 to 3.9 of 9 | 54 to 93 ms | 147 to 294 ms |
| 100 | 1,000 | 2 | 8.0 to 8.1 of 16 | 390 to 444 ms | 525 to 713 ms |
| 40 | 1,000 | 1 | 7.2 of 9 | 539 ms | 1,036 ms |

The last run nearly fills its cores and misses the target. The pause at 100 operators and 5,000/s is not measured.

## One machine

```sh
benchmarks/ramp workloads/peak.json 500:15 1000:15 {2000..5000..1000}:12 7000:12 {9000,11000,13000,16000}:10 >ramp.json
bin/tarnwell-lab run ramp.json --max-in-flight 40000 --report report.json
benchmarks/summarize report.json
```

This section and the next two use an idle 32-core AMD EPYC virtual machine that also runs the load generator. Runs
alternate with the tag `baseline`, and a range covers three runs unless noted. A ramp holds each rate for 8 to 30 s. The
checker passed in every run that finished. [journal/baseline.md](baseline.md) has each run and each ramp.

| workload | version | offered/s | p99 ms | server CPU per transfer | median node |
| --- | --- | --- | --- | --- | --- |
| `peak.json`, 400 processes | target | 20,000, missed | 1,000 | | 250 MiB, met |
| | current | **4,000** | 915 to 938 | 5.3 to 5.6 ms | 162 MiB |
| | current | 5,000 | 963 to 1,419 | 4.5 to 5.0 ms | |
| | current | 7,000 | 1,554 to 8,421 | 3.7 to 4.5 ms | |
| | current, saturated | 16,000; completes **8,146 to 9,115** | unbounded | 2.8 to 3.1 ms | |
| | `baseline` | 100 | no report | | |
| `hundred.json`, 100 processes | current | **8,000** | 285 to 749 | 2.9 to 3.1 ms | 162 MiB |
| | current, one run | 10,000 | 1,168 | 2.5 ms | 183 MiB |
| | `baseline`, two runs | 750 | 238 to 270 | 38 ms | 185 MiB |
| | `baseline`, one run | 1,500 | out of file descriptors | | |

With 400 processes, `baseline` kept up with 100/s after a slow warm-up, but ran out of its 20,000 file descriptors and never
finished the final check. One of the three current runs had a blameless takeover. The 4,000/s is fragile: with a shorter
warm-up on a busier host, two of three runs had a p99 near 3 s at 3,000/s.

The gap is the fixed cost of small updates in hundreds of JVMs that never run hot:
[journal/dense-clusters.md](dense-clusters.md).

## Efficiency

```sh
benchmarks/ramp workloads/efficiency.json 1000:8 3000:8 5000:12 10000:10 15000:8 {20000..48000..4000}:8 >ramp.json
taskset -c 0-15 bin/tarnwell-lab run ramp.json --max-in-flight 100000
taskset -c 0-15 benchmarks/postgresql/run 8 24 32 48
```

The targets on 16 cores are 70,000/s at a p99 of 360 ms, 160 µs of server CPU per transfer, and ten times PostgreSQL.
**All three are missed.** The first two columns show the highest offered rate before a timed phase exceeds the limit. The
ramp of `baseline` ends at 28,000/s. Cells list the three runs in order, with the worst in bold.

| | p99 under 360 ms | p99 under 1 s | server CPU per transfer at that rate, µs | highest completed/s |
| --- | --- | --- | --- | --- |
| current | 32,000; **28,000**; 32,000 | 32,000; **28,000**; 44,000 | 378; **420**; 286 | **41,070**; 47,644; 45,127 |
| `baseline` | **15,000**; 20,000; **15,000** | **15,000**; 24,000; 24,000 | **766**; 481; 500 | **18,074**; 26,642; 26,847 |
| PostgreSQL 15, 32 clients | 5,972; **5,797**; 6,121 | the same; p99 is 34 to 37 ms | 849; **915**; 882 | the same |

Under 1 s, that is 4.8 to 7.2 times the PostgreSQL run that followed each. PostgreSQL runs two-phase commit over two
instances with the same skew and with syncs, but without replicas, signatures or TLS. Signature checks alone take the CPU
target: [journal/transfer-cpu.md](transfer-cpu.md).

## Overload

```sh
taskset -c 0-15 bin/tarnwell-lab run workloads/overload.json --max-in-flight 100000 --report report.json
benchmarks/summarize report.json --timeline-from 65
```

The generator counts arrivals beyond 100,000 unanswered transfers as not sent, which is 65 to 69% of them during the
overload. An unsent transfer counts as infinitely slow.

| phase | offered/s | completed/s in each run | p99 |
| --- | --- | --- | --- |
| about capacity, 10 s | 40,000 | 36,591; 36,244; 32,566 | 2.6 to 6.7 s; the slowest transfer took 7.4 s |
| overload, 30 s | 120,000 | 39,927; 40,032; 35,988 | unbounded |
| first 10 s after it | 20,000 | 29,849; 29,895; 29,785 | 3.8 to 4.5 s |
| next 10 s | 20,000 | 20,029; 19,991; 20,043 | 106 to 138 ms |

| target | result |
| --- | --- |
| 80% of peak throughput | 84%, 84% and **76%** of the best [ramp's](#efficiency) 47,644/s, so one run misses it |
| bounded memory | At most 617 MiB for the median node and 1,150 MiB for the largest |
| nobody deposed | No takeover and no rotation |
| p99 recovers within 10 s | Under 250 ms after 6 to 7 s |

`baseline` was measured in an earlier series, at three times its own capacity. At 72,000/s it fell from 24,960/s to 5,827/s
with 2,383 MiB per node, and completed under 2,000/s in the next 20 s. Its other two runs did not finish in 230 s.
[journal/overload.md](overload.md) has the design and each run.

## Age

```sh
taskset -c 6-12 bin/tarnwell-lab age
```

One ledger with 500,000 wallets, 3 members and 3 s blocks. A transfer makes two history entries. The ranges cover three
runs, one of them with 5 operators in place of 6. All processes shared 7 or 8 cores of a 32-core AMD EPYC virtual machine
whose other cores were busy.

| | 1 million entries | 10 million entries |
| --- | --- | --- |
| restart of all nodes, to a linearizable read; three per run | 5.7 to 9.7 s | 6.2 to 9.7 s |
| the same with a full replay window | 4.7 to 7.6 s | 9.8 to 13.6 s |
| a newcomer's first vote | 1.6 to 2.1 s | 2.1 to 2.7 s |
| the same for a former member, 9 million entries behind; one run | | 5.5 s |
| median balance read | 8 to 18 ms | 14 to 16 ms |
| median read of a wallet's newest 20 entries | 7 to 18 ms | 12 to 15 ms |
| the same for its oldest 20 | 7 to 14 ms | 11 to 15 ms |
| bytes per transfer on one replica, snapshot and log files included | 863 to 946 | 655 to 734 |

A restart restores the request ids of the last 63 blocks, at about 0.6 s per million, and replays up to 600,000 results.
So it follows the recent rate: the full window holds several million ids in the larger case. A newcomer restores its
snapshot 1 MiB at a time. A former member, and a replica that rolls back, load their own stored state in one step, which
stops the node's other ledgers for 1.1 to 2.4 s at this size. [journal/snapshots.md](snapshots.md) has the
experiments.

```sh
taskset -c 0-15 benchmarks/time-restart --checkout CHECKOUT
```

This compares with `baseline`, which has no `age` command, at 1 million entries only. It uses 4 operators, 10 s blocks and
the idle machine of [One machine](#one-machine), and stops the network with SIGTERM. The ranges cover three alternating runs.

| | current | `baseline` |
| --- | --- | --- |
| `cluster up`, then a first verified `wallet balance` | 6.2 to 6.9 s | 11.6 to 13.9 s |
| a later `wallet balance`, mostly process start | 1.0 to 1.2 s | 1.0 to 1.3 s |
| p99 of verified reads at 200/s, before the stop | 15 to 17 ms | 14 to 15 ms |
| bytes per transfer in one node's data directory | 950 to 955 | 1,213 to 1,224 |

## Scale

```sh
bin/tarnwell-lab scale workloads/peak.json --operators 1000
```

These are counts from the [simulator](../docs/simulator.md), with 50 transfers/s and 10,000 wallets per operator and a 40 ms
round trip. They cover one block and include half a read per transfer. The largest run takes 16 minutes on one core of
an AMD EPYC virtual machine, and a 22 GiB heap.

| operators | 100 | 400 | 1,000 |
| --- | --- | --- | --- |
| wallets | 1 million | 4 million | 10 million |
| transfers/s | 4,992 | 19,990 | 50,106 |
| peer messages per transfer | 6.7 | 7.1 | 7.9 |
| peer bytes per transfer | 7,066 | 7,317 | 7,437 |
| sync requests per transfer | 2.10 | 2.12 | 2.11 |
| signature checks per transfer | 12.5 | 12.7 | 13.1 |
| median node: messages/s | 317 | 331 | 371 |
| median node: kB/s sent | 221 | 205 | 194 |
| median node: sync requests/s | 105 | 105 | 105 |
| median node: signature checks/s | 516 | 480 | 476 |
| busiest node: kB/s sent | 2,536 | 7,358 | 18,156 |
| busiest node: signature checks/s | 2,489 | 6,375 | 15,780 |

Cost per transfer and per median node is nearly flat. Three things grow:

- Channel notices, from 0.34 to 0.95 per transfer, because fewer transfers share a channel within a block.
- The one-time exchange of MAC keys, which is still 0.60 messages per transfer in the largest run.
- The busiest node. The workload's skew gives one wallet 6 to 7% of all credits at each size.

The counted block precedes most bare acknowledgements, which follow a credit by 6 to 12 blocks, so it omits their cost.

### Liquidity

```sh
bin/tarnwell-lab scale workloads/peak.json --operators 1000 --wallets-per-operator 1000 \
  --initial-balance 10000000 --merge 200 --warmup-s 280 --duration-s 300
bin/tarnwell-lab scale workloads/peak.json --operators 400 --wallets-per-operator 1000 \
  --initial-balance 5000000 --merge 100 --warmup-s 280 --duration-s 300
```

These run 60 blocks with the balances and value flow of 10 million and 2 million wallets. To finish in about 20 minutes
and 14 GiB, they have fewer wallets with larger balances, and each transfer carries the sum of many amounts. Each ledger
has 25% liquidity, and no transfer was refunded.

| peak headroom use, as a share of opening balances | 400 operators | 1,000 operators |
| --- | --- | --- |
| median ledger | 0.12% | 0.09% |
| 99th percentile | 8.6% | 2.5% |
| worst ledger | 22.6% | 15.1% |
| whole network | 0.34% | 0.21% |
| anchors among a block's 50 transactions | 43 | 44 |

The worst ledger of the larger run receives 6% of all value, and needs 105 s of its net inflow. In both runs the peak
comes about 12 blocks after traffic starts, before acknowledged debts reach the pool. From the 30th block on, that ledger
uses about 5% at most. Merged transfers carry fewer acknowledgements, so the peaks are probably too high.
[journal/reserves-and-netting.md](reserves-and-netting.md#who-gets-the-pool) has the analysis.

### A month offline

`bin/tarnwell-lab offline` passes over 259,200 blocks on 8 ledgers, in 24 minutes with a 14 GiB heap. A block takes
4.1 ms of CPU on the first day and 4.0 ms on the last, and 3.8 to 6.4 ms in between on a shared machine. The wallet
verifies its 725 entries in 88 ms of virtual time plus 28 ms of computation. A node restarts in 30 ms of CPU.
[journal/scale.md](scale.md) has the details of these runs.

## Commands

```sh
benchmarks/ramp workloads/peak.json 1000:20 1000:40 > short.json
bin/tarnwell-lab run short.json --dir net && bin/tarnwell cluster up --dir net
benchmarks/time-commands --network net/network.json --account-key net/operators/399/key.json \
  --operator-dir net/operators/0 --join-host 127.0.0.1
npx tsx web/scripts/time-pages.ts CHAIN_URL FUNDED_KEY_FILE RECIPIENT_ADDRESS
```

400 operators with 2 million wallets and 10 s blocks, on one 32-core AMD EPYC virtual machine that ran other work too.
Each command is a new process. The second column is under 1,000 transfers/s from `tarnwell-lab load`, which fills every
block with anchors and competes with the command for cores.

| command | idle, s | under load, s | runs |
| --- | --- | --- | --- |
| `wallet address`, `account`; `receipt verify` | 1.3 to 1.5 | 2.2 to 3.1 | median of 3 |
| `wallet open`, `pay`, `status`, `balance`, `history`; `operator status` | 1.3 to 1.9 | 2.1 to 4.7 | median of 3 |
| `wallet create`, which stores 400 routes | 2.2 | 5.9 | median of 3 |
| `operator init`, `backup`, `restore`, `liquidity release` | 1.0 to 3.5 | 1.4 to 3.9 | 1 |
| `wallet deposit`, `withdraw`; `operator liquidity add`, which wait for a block | 4 to 11 | 5 to 14 | 1 to 4 |
| `operator import` of 100,000 rows; its dry run | 16.8; 4.1 | 25.2; 6.1 | 1 |
| `operator resign`; `join` | 23; 30 | 23; 30 | 1 |
| `audit` of 130,000 updates; of 987,000 | 14; 32 | | 1 |
| `cluster status`; `down`; `up` of the stopped network | 2.1; 8.6; 99 | | 1 |

`wallet address` contacts nobody, so process start is most of a short command. The 400 cold JVMs of `cluster up` stall
each other: about 130 ledgers went through a blameless takeover, and all served when it returned.

| web page in headless Chromium, under load | seconds, three runs |
| --- | --- |
| map of 400 ledgers | 1.1 to 1.4 |
| then the first throughput figure, which takes two polls of every node | 8.6 to 9.0 |
| a selected ledger's verified totals | 0.3 to 0.5 |
| imported key to verified balance | 0.8 to 1.5 |
| payment to verified receipt | 1.0 to 1.1 |
