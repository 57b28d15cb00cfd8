# Performance of release 0.3

These are the figures of `0d0bfe35` and its predecessors, whose commits took one network trip less than those of release 0.4. [docs/performance.md](../docs/performance.md) has the current ones.

Latency runs from a transfer's scheduled arrival to the verified receipt of both sides, with syncs and TLS on. A row is one
run unless it lists several, merged over all load shards. Promise checks passed and the generator was at most 5 ms late at
p99, except where a row says otherwise. [uneven-machines.md](uneven-machines.md) has each run's commit, and [cost-of-fixes.md](cost-of-fixes.md) the cost of the first bug fixes after the release.

## Peak

| case | method | result | target |
| --- | --- | --- | --- |
| The floor at 20,000/s | A | p50 173, p99 213 ms; median machine 36% busy | |
| `peak-uneven.json`, 20,000/s, two runs on the same machines | A | p50 210 and 222 ms; **p99 344 ms and 5.9 s**. In the worse run the largest ledger's machine lost up to 53% of its time to other tenants. The better run's generator was 6 ms late | 1.3 times the floor's p99: **missed** |
| Their CPU | A | Median machine 46 and 49% busy; 5.9 and 6.1 ms of server CPU per transfer | 1.3 times the floor's: met in one |
| Then a cheater on 30 quorums equivocates | A | One takeover of 1.7 and 1.6 blocks, and waits of up to 27 and 29 s. Other ledgers: p99 439 and 554 ms, at most 4.5 and 5.2 s | 2 blocks; 1 s: **missed** |
| Then 31 operators vanish | A | 37 freezes of 4.9 to 5.5 blocks, and waits of up to 59 and 57 s; afterwards p99 600 and 1,510 ms | 6 blocks |
| `peak-triple.json`, 20,000; 40,000; 60,000/s | A | p99 330 ms; 648 ms; **5.1 s**, with 58,506/s completed. Release 0.2 had 10.3 s | p99 1 s: **missed** |
| `uneven-machines.json`, 2,000/s; three seeds | B | p99 356, 254 and 256 ms | |
| The same at 4,000/s | B | p99 **757**, 292 and 400 ms | 700 ms: **missed** in one |
| The same at 5,000/s | B | p99 **922**, 347 and 393 ms. No leader changed in any run | 700 ms: **missed** in one |
| Its first 25 s, at 1,000/s | B | p99 422, 278 and 249 ms. Networks of only one-core machines had 1.4 to 4.5 s in their first 15 to 20 s | 500 ms |

## Capacity and overload

| case | method | result | target |
| --- | --- | --- | --- |
| `hot-ledger.json` | B | p99 254 ms at 8,000/s, 278 ms at 12,000/s and 558 ms at 16,000/s; saturated at 18,100/s | 20,000/s within 500 ms: **missed** |
| `efficiency.json`, saturated | C | 33,573; 41,036; 49,266/s. Release 0.2: 31,053; 24,446; 28,702/s | |
| Its highest rate with p99 within 360 ms | C | 19,985; 35,504; 35,626/s: 0.6, 1.5 and 1.2 times. In the first run the host took 123 s of the cores | twice 0.2's saturated rate: **missed** |
| Its seconds 4 to 14, at 15,000/s | C | p99 423, 343 and 166 ms. Release 0.2: 1,733, 2,081 and 731 ms | |
| `efficiency-mixed.json`, saturated | C | 19,892; 24,518; 27,362/s. Release 0.2: 9,748; 13,094; 12,682/s. That is 2.0, 1.9 and 2.2 times | twice: **missed** in one |
| `overload/blocks-*.json`: 21,000/s for 60 s on 8 one-core operators, with blocks of 1, 2 and 10 s | B | 6,000 to 7,900/s complete, and 4,900 to 7,100/s in the first 2 minutes of the drain. No freeze; one leader change and return in two of the runs; at most 2.2 GiB per node. With 1 s blocks, 491 of 1.3 million expire. The generator was up to 58 ms late | 90% of the best rate while it drains: **missed** |
| `overload/one-ledger.json`: one of 30 one-core ledgers is offered 5,800/s for 40 s | B | The other ledgers' p99 rises from 319 to 589 and 617 ms. The generator was up to 173 ms late | 1.5 times: **missed** |

## Outages

The figure is the longest wait of any transfer.

| case | method | result | target |
| --- | --- | --- | --- |
| The operator's process is killed; is stopped | B | 0.65 s; under 0.45 s | 1 s |
| It hangs; has a fifth of a core; sends 1.5 s late | B | 1.4; 0.6; 1.2 s | 2 s |
| With the chain down: killed; hangs; cut off | B | 0.6; 1.2; 1.3 s | 2 s |
| A one-way partition of the leader, in each direction | B | 1.6 and 1.3 s; it keeps its ledger | 2 s |
| It vanishes for good, and a member withholds its secret | B | 0.6 s | 2 s |
| A cheater on 30 quorums equivocates | B | 3.2 s on its own ledger, and 0.7 s on the others | 2 blocks; 1 s |
| `failover.json`, with its own 40 ms added; `reassignment.json` | B | 1.7 s; 0.6 s | 2 s |
| A rolling restart, one node every 10 s | B | 0.59 s on 20 one-core machines | 0.5 s: **missed** |

The one-way partitions predate [lingering](linger.md). Power loss (1.5 s) and disputed freezes (4.8 to 41 blocks) were last timed for [release 0.2](second-release-performance.md).
Ledger age and simulated scale were last measured for [the first release](first-release-performance.md).

## Clients

| case | method | result | target |
| --- | --- | --- | --- |
| `wallet pay`, median | D | 0.33, 0.32 and 0.34 s | 0.5 s |
| `wallet pay-batch` of 20,000 rows | D | 5.9 to 7.2 s; its repeat 3.7 to 4.7 s; 10 rows after 60,000 entries 1.8 to 2.6 s | 10 s |
| TypeScript: longest wait when the leader is killed; hangs | E | 138 to 189 ms; 732 to 858 ms | |

## The misses

- **Latency at peak.** The slowest one-core machines are over 90% busy and lose 15 to 60% of their time to other tenants, and a transfer
  passes about twelve machines. Seven network trips take 139 ms; [latency-trace.md](latency-trace.md) has the other steps.
  A ledger's rules run on one thread, so the largest one has no room for losing half of it. Its members have fewer cores, so its leader does not yield.
- **A cheater's other ledgers** wait while their members [reload the forked state](rollback.md).
- **A hot ledger** is limited by its two-core members.
- **Efficiency.** The leader checks every request's signature, and so do members unless it has [tags](request-tags.md).
  The runs' hosts differ in speed, so compare only within a pair. See [efficiency.md](efficiency.md).
- **Small machines.** With 8 cores for the whole network, `equivocation.json` and `lottery-stall.json` exceed a slow machine's capacity, and
  miss P2's deadline. The integration tests need more than one core ([bugs/j46-tests-on-two-cores.md](bugs/j46-tests-on-two-cores.md)).
- **Freezes.** A freeze has no timeout, and [waits](../docs/protocol-freeze.md#what-a-freeze-waits-for) while fewer than a majority of the members are intact.

## Methods

All machines are AMD EPYC virtual machines. The separate ones differ in speed by a factor of two to four, and their traffic
passes through a tunnel that uses their own cores.

**A.** 400 operators on one machine each, 40 ms apart, with 10 s blocks: 350 have one core, 40 two, 7 four and 3 eight.
They are assigned with `--by-load` by core count, and not sorted by speed. There are 12 load shards of 8 cores. The commands
are those of [Several machines](../docs/lab.md#several-machines).

The floor, `benchmarks/floor/CommitFloor.java`, does only this protocol's packets, cryptography and syncs, with quorums of 5, less skew
and half the reads. Its figures above predate [echoes](../docs/protocol-commit.md#echoes), which it now sends. They are the median of 12 shards over the second phase. `HOSTS` has one host per line, and a phase is
`INTERVAL_MS,HEDGE_MS,SENDS_BEFORE_SYNC,SKIPS_PEER_CHECKS`.

```sh
CORRETTO=$(echo build/lib/AmazonCorretto*.jar)
javac -cp "$CORRETTO" -d classes benchmarks/floor/CommitFloor.java
JAVA="java -cp classes:$CORRETTO -Dcom.amazon.corretto.crypto.provider.registerEdKeyFactory=true"
$JAVA -XX:+UseSerialGC -Xms256m -Xmn16m -XX:+AlwaysPreTouch -XX:TieredStopAtLevel=1 CommitFloor node HOSTS INDEX DIRECTORY
$JAVA -XX:+UseZGC CommitFloor load HOSTS SHARD RATE_PER_SHARD START_EPOCH_MS 15 22,0,0,0 22,0,0,0
```

**B.** One machine per operator, 40 ms apart. `uneven-machines.json` and the workloads of `workloads/outage` have 4 two-core and 36
one-core machines, and each seed has its own. `failover.json` and `reassignment.json` have one-core machines. The one-way partitions are real,
on two-core machines. The overload rows have `--max-in-flight 1500000`.

**C.** 16 cores, load generator included. Runs alternate with those of release 0.2. The generator lags in the first seconds and at saturation, and sleeps at least 1 ms between arrivals' batches, which counts as latency.

```sh
benchmarks/ramp workloads/efficiency.json 5000:4 15000:10 20000:16 {28000..52000..4000}:5 70000:4 70000:8 >ramp.json
benchmarks/ramp workloads/efficiency-mixed.json 2500:4 8000:8 30000:20 30000:10 >mixed.json
taskset -c 0-15 bin/tarnwell-lab run ramp.json --max-in-flight 40000 --report report.json  # And mixed.json.
benchmarks/summarize report.json
```

**D.** `benchmarks/commands.sh` on an idle 32-core machine.

**E.** Measured on release 0.2: `npx tsx sdk-typescript/scripts/time-failover.ts SIGKILL`, or `SIGSTOP`. Seven operators on
loopback and one Node.js 20 process, on a fully busy 32-core machine.
