# Throughput of eight nodes on 16 cores

## Problem

The target is twice the saturated rate of `3baa6b2`: on `efficiency.json` with p99 within 360 ms, and on `efficiency-mixed.json` when
saturated. **Both are missed.** All runs were on an idle AMD EPYC virtual machine whose host had other tenants, load generator included.

## Result

`3baa6b2` and `30f557a` alternated three times. Every run passed the promise check. The figures are those of the last phase, and CPU is
in µs per transfer, servers + generator. "Wait" is how long the virtual cores waited for the host during both workloads.

```sh
benchmarks/ramp workloads/efficiency.json 5000:4 15000:10 20000:26 {20000..36000..4000}:6 70000:4 70000:10 >ramp.json
benchmarks/ramp workloads/efficiency-mixed.json 2500:4 8000:8 30000:26 30000:12 >mixed.json
taskset -c 0-15 bin/tarnwell-lab run ramp.json --max-in-flight 40000 --report report.json  # And mixed.json.
```

| run | commit | wait, s | highest rate with p99 within 360 ms | saturated/s | CPU | mixed, saturated/s | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `3baa6b2` | 7 | none from 20,000/s | 26,550 | 376 + 123 | 14,914 | 677 + 142 |
| 1 | `30f557a` | 96 | 35,865/s, at 328 ms | 45,328 | 261 + 62 | 14,911 | 661 + 148 |
| 2 | `3baa6b2` | 343 | none | 13,274 | 624 + 214 | 5,335 | 1,910 + 394 |
| 2 | `30f557a` | 407 | none | 13,106 | 638 + 184 | 9,893 | 1,061 + 242 |
| 3 | `3baa6b2` | 350 | none | 14,687 | 545 + 171 | 9,368 | 1,038 + 224 |
| 3 | `30f557a` | 85 | none | 21,208 | 511 + 134 | 11,342 | 1,028 + 210 |

Only the first pair is near the machine's usual speed. It gives 1.35 for the first target, whose ramp had no step between 36,000 and
70,000/s, and 1.0 for the second. The wait does not explain why the last run had half the rate of the first with the same build.
In pairs 2 and 3 the new build also started worse: of 15,000/s in seconds 4 to 14 it completed 5,146 and 6,501, against 12,531 and 11,252.
We did not find that cause either. The leaders changed 2 to 10 times per run with `3baa6b2`, and never with `30f557a`.

A fourth pair ran `efficiency.json` on `a31f58e`, on another idle machine: 31,384/s at a p99 of 325 ms and 38,529/s saturated, against none and
23,326/s. That is 1.35 again. It confirmed the slow start: p99 was 5.3 s in the first 4 s and 2.1 s in the next 10, against 1.9 and 0.5 s.

## Where the time goes

At 37,400/s the threads took, in µs per transfer: verifiers 128, core threads 101, generator 72, sockets 26, storage 23, compiler 19 and
collector 3. Twice 26,550/s would leave 300 µs, with no idle core. The busiest operator's core thread ran for 61% of the time and waited for a
core for 37%, so it is the serial limit although two cores idle. The core threads' profile is flat: the state root has 8%, inline signature
checks 5%, channel hashes 5%, encoding rows 4% and sorting the index 3%. With reads, fetching stored values adds over a tenth.

## Experiments

Single runs with 16,000 transfers in flight, two at a time on 32 cores, over seconds 35 to 45. "Heap" is the parallel collector with a
pre-touched young generation of 768 MiB. "Batching" is a least update interval of 45 ms, a signing window from 30 ms and four times the SDK's
batch spacing.

| variant | completed/s | µs: core threads | collector | compiler |
| --- | --- | --- | --- | --- |
| Light compiler, serial collector, 256 MiB young | 20,300 | 215 | 15 | 19 |
| Light compiler, heap | 23,800 | 196 | 4 | 16 |
| Full compiler, heap | 29,400 | 135 | 4 | 52 |
| **And one socket thread for peers and one for the API** | 27,700 | 117, and 35 in sockets | 3 | 52 |
| Full compiler, heap, batching | 29,000 | 131 | 4 | 40 |
| And the socket threads, with 3 verifier threads | 29,600 | 111, and 30 in sockets | 4 | 43 |

The socket threads raised no rate here. They stay because they take work from the serial limit; alone on the machine a run with them
reached 37,400/s after a minute, and one without 32,500/s. A cluster uses these settings only with two cores per node, and the JVM options only for nodes
of at least 16,384 wallets, because the full compiler [slows the first seconds](node-jvm.md#shared-machines).

Other settings were switched during those two runs, for 4 s each. Unchanged windows ranged from 21,000 to 37,400/s, so none was kept.

| setting | completed/s | remark |
| --- | --- | --- |
| Lower priority for verifier, flusher and compiler threads | 32,300; 31,200 | The core thread still waited 25 and 38%. |
| Least update interval of 60 ms | 32,500 | A saturated ledger's interval is longer anyway. |
| Signing window from 40 ms | 30,500 | Verifiers 131 µs against 128 to 139. Most senders have no concurrent payment. |
| Batching, and 1 ms between the generator's wake-ups | 39,000 after 37,400; 42,000 with the priorities | It would add latency at every load. |
| 40,000 in flight | 23,600 after 30,300 | The commit window shrank from 6,800 to 3,000 items, and 3 cores idled. |
| The same with batching, the priorities and a commit delay target of 600 ms | 30,400 after 34,200; 40,600 after 42,000 | The window stayed full, so part of that loss may be the window's. |
| Two verifier threads; no inline checks; eight times the batch spacing; less pacing by queueing | | No result: the host took 3 to 6 cores. |

## Options not built

- **Vectorized Ed25519 in C.** A prototype of 265 lines ran eight independent checks in AVX-512 IFMA lanes, at 9.8 µs each against the
  provider's 48. It needs no batch equation, so the validity rule stays, and it agreed with the provider on 100,000 cases. With shares
  assigned by signature it cut the verifiers from 145 and 111 µs to 32 and 25, and with other prototypes it reached 79,000 to 90,000/s. **It does not
  ship**: it is unaudited curve arithmetic of our own, needs a native build, and one disagreement with the provider would split replicas. We
  found no maintained library that does the same.
- **Shares by signature.** Members divide checks by position, so all of them check a signed batch. We estimate 4% of the checks.
- **A thread per ledger.** The idle cores bound its gain at about a seventh.
