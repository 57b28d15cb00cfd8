# Performance of release 0.2

These are the figures of `3baa6b2` and its predecessors. [docs/performance.md](../docs/performance.md) has the current ones.

Latency runs from a transfer's scheduled arrival to the verified receipt of both sides, with syncs and TLS on. Rows on
separate machines are single runs, merged over all load shards. Their promise checks passed and the generator was under
8 ms late at p99, except where a row says otherwise.

| case | method | result | target |
| --- | --- | --- | --- |
| The floor at 20,000/s | A | p50 182, p99 262 ms; median machine 37% busy | |
| `peak.json`, 20,000/s | A | p50 227, **p99 429**, p99.9 579 ms; 59% busy | p99 within 1.2 times the floor's, p99.9 500 ms, 1.2 times its CPU: **missed** |
| `peak-mixed.json` | A | p50 235, **p99 455**, p99.9 689 ms | the same: **missed** |
| Its minute in which a large operator dies | A | p99 482 ms; 2.2 s at that death, 8.6 s on a starved machine | p99 300 ms: **missed** |
| `peak-triple.json` at 40,000/s | A | p50 281 ms, p99 1.7 s | |
| The same at 60,000/s | A | p50 408 ms, **p99 10.3 s**; 58,200/s complete | p99 1 s: **missed** |
| 31 of 400 operators vanish | A | 21 of 23 frozen ledgers had a new epoch after about 5 blocks; **2 were still down after 13 and 21**, when the run was ended without a check | 6 blocks: **missed** |
| `efficiency.json`, saturated | C | 28,073; 29,479; 34,322/s at 311 to 360 µs. First release: 34,156; 43,320; 45,795/s at 273 to 327 µs | 1.1 to 2.2 times that: **missed** |
| Its highest rate with p99 within 360 ms | C | none from 20,000; 24,000; 24,000/s. First release: 24,000; 32,000; 32,000/s | the same: **missed** |
| The operator's process is killed | B | longest wait 0.6 to 0.8 s | 1 s |
| Its machine loses power; is cut off; hangs | B | 1.5; 1.2; 1.2 s | 2 s |
| It has a fifth of a core; sends 1.5 s late | B | 1.1 s; 1.3 s | 2 s |
| With the chain down: killed; power loss; cut off; paused | B | 1.2; 1.2; 1.1; 1.5 s | 2 s |
| A rolling restart of 24 nodes | B | **1.4 s**, when a restarted operator takes the lead back | 0.5 s: **missed** |
| It vanishes for good, and a member withholds its secret | B | 0.7 s; reassigned 4.8 blocks after `silence_blocks` | 2 s |
| A cheater on 30 quorums equivocates | B | 3.5 s on its own ledger; at most 0.9 s in the 30 rotations that follow | 2 blocks; 1 s |
| `failover.json`; `reassignment.json` | B | 1.2 s; 0.8 s | 2 s |
| `outage/disputed-freeze.json` | one busy machine | 4.8 blocks in two runs and 6.9 in a third; **41 in a fourth**, on a starved machine | 6 blocks: **missed** |
| `wallet pay`; `wallet pay-batch` of 20,000 rows | D | 0.33 to 0.36 s; 2.9 to 4.5 s | 0.5 s; 10 s |

A large ledger whose members all have smaller machines than its operator is not measured by itself. Ledger age, simulated
scale and the other commands were last measured for [the first release](first-release-performance.md).

## The misses

- **Latency at peak.** Seven network trips take 139 ms. The two ledgers' update intervals take 30 ms of the median
  transfer, syncs 13 ms, and waits for a busy core 14 ms. The tail comes from the slowest machines: 16 of 400 lost 10 to
  42% of their time to other tenants, and a transfer passes twelve. [journal/latency-trace.md](latency-trace.md) has the trace.
- **60,000/s.** A ledger with busy recipients outgrew its operator's two cores, and its members had no more. The lead
  moved among them, and that ledger's p99 was 30 s.
- **Efficiency.** It is **a fifth to a third below the first release's rate**. The servers leave one or two more cores idle,
  which suggests that the busiest ledger's one thread is the limit. Signature checks are 28% of the CPU, so even free ones
  would not reach 2.2 times. See [journal/transfer-cpu.md](transfer-cpu.md).
- **Freezes.** If one member is dead and the others' reports conflict, the [report window](../docs/chain.md#freeze) stays open for `dispute_blocks`.
  View changes now cause such reports less often than in the run with 31 vanished operators, which was not repeated.

The runs on separate machines predate the last changes to failover.
[journal/failover-measurements.md](failover-measurements.md) has each run and its commit.

## Methods

All machines are AMD EPYC virtual machines. The separate ones differ in speed by a factor of two to four, and their traffic
passes through a tunnel that uses their own cores.

**A.** 400 operators on one machine each, 40 ms apart, with 10 s blocks: 340 have one core, 48 two, 8 four and 4 eight.
They are assigned with `--by-load`, in order of `openssl speed ed25519`, and none is left out. There are 8 load shards of
8 cores, or 12 for `peak-triple.json`. The commands are those of [Several machines](../docs/lab.md#several-machines).

The floor's commands are in [third-release-performance.md](third-release-performance.md#methods).

**B.** The workloads of `workloads/outage` on 24 or 40 machines, mostly of one core, 40 ms apart, at 50 transfers/s per
operator and with 10 s blocks. The figure is the longest wait of any transfer. Power loss and partitions are real: the machine
is cut off, and its unsynced writes are dropped. `failover.json` and `reassignment.json` ran unchanged on 16 machines each.

**C.** 16 cores of an idle machine, load generator included. Three runs alternate with three of the first release.

```sh
benchmarks/ramp workloads/efficiency.json 5000:5 15000:8 20000:12 {24000..36000..4000}:5 70000:4 70000:10 >ramp.json
taskset -c 0-15 bin/tarnwell-lab run ramp.json --max-in-flight 40000 --report report.json
benchmarks/summarize report.json
```

**D.** Three runs of `benchmarks/commands.sh` on an idle 32-core machine. The first release took 1.06 to 1.25 s to pay.
