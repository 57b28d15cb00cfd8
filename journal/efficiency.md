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
of at least 16,384 wallets, because the full compiler [slows the first seconds](node-jvm.md#shared-machines). Those nodes later got the inlining limits of `bin/lib/shared-compiler.options`.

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

## The least number of signature checks

A dishonest leader with a minority of the members must not commit a forged request, so a majority of the members checks each one. The leader
checks it too, because proposing a forgery convicts it. That is 3, 4 or 5 checks per signature with 3, 5 or 7 members.

| kind, with 3 members | checks | per transfer at 35,000/s |
| --- | --- | --- |
| Requests, on the leader and on members | 3 per signature; the SDK makes about 0.66 signatures per transfer | 2.0 |
| Deliveries, on the destination's leader; members use tags | 3 per update and destination | 0.13 |
| The proposal on each member, and the prevotes on the leader | 6 per update | 0.04 |
| Certificates on members | 9 per update of 128 entries; now per 1,024 items | 0.05; now 0.02 |
| Receipts in the SDK, which already shares a certificate's check among its wallets | 3 per update | 0.02 |

The nodes' counters give the first two rows together, 2.1 to 2.3; the split and the other rows are computed from 210 updates a second.
So nine tenths of the checks are those that the fault model requires, and **no safe change that we built saves more than a tenth**.

## Second round

The machine was busy: other work used its other 16 cores, and the host took up to 202 core-seconds of a run. One build's cost per transfer
varied by half between runs, so small changes were timed in two JVMs that share one core, in thread CPU time, three pairs each.

| change | by itself | verdict |
| --- | --- | --- |
| Shares by signature, and one check for adjacent requests of a batch | Not timed. A batch costs a majority's checks, where it cost every member's. | Kept |
| Certificates every 1,024 items | Counted above; not timed | Kept |
| State tree hashed in place | A debit and a credit under C1: 56.5, 32.7 and 32.8 µs before; 52.1, 28.1 and 32.6 after. An earlier round of one pair was 18% slower. | Kept |
| A Bloom filter in each memtable bucket | Looking up an absent id: 1.42, 1.69 and 1.53 µs before; 1.07, 1.31 and 1.02 after | Kept |
| Sorting index entries unboxed | Maintenance per transfer: 1.58, 1.77 and 1.68 µs before; 1.49, 1.70 and 1.43 after | Kept |
| Answers reuse the execution's redacted entries; no rules before the signature check; a body is encoded once for its hash and the log | Not timed. They were 2.3, 1.5 and 2.0% of the busiest core thread. | Kept |
| Generator: 1 ms between wake-ups, a guide table for its draws, half the socket threads | Not timed singly. Its arrival threads took 0.67 of the time of its SDK threads before, and 0.54 after. | Kept |
| Codecs without a virtual call per hash or key, and one class lookup per hash | Within 2% under C1 | Dropped |
| Longer update intervals under load, 3 verifier threads, twice the batch spacing | One run: a third fewer updates, and no gain | Dropped |
| `SCHED_IDLE` for verifiers, switched every 5 s of one run | The busiest core thread waited 12% in place of 31 to 37%, but the rate fell: 25,200, 24,900 and 23,100/s after 34,300, 28,300 and 27,000 | Dropped |
| Nice 8 for verifiers and compilers, in that run | 33,300, 27,900 and 24,000/s | Dropped |
| `SCHED_BATCH` for verifiers; for all threads but the core thread. Six windows each | Means of 36,600 and 36,400/s against 32,900, or 34,600 without one stalled window | Within the noise; dropped |

The first seven rows without the body's encoding, in one pair with 16,000 in flight and no host wait: 27,551/s before and 35,876/s after, at
508 and 417 µs. That is more than the parts explain, so some of it is the machine.

**The compiler was the largest item of the mixed workload.** With profiles from the AOT cache, C2 compiles callers first and inlines up to
7 KB of bytecode into each, for 1 to 2 s per method. One node's compilations took 59 s of its first 70.

| limits | compilations of one node, s | converged core thread | remark |
| --- | --- | --- | --- |
| No inlining of 15 groups of methods | 36 | | Mixed: 10,393/s in seconds 12 to 38, and no gain afterwards |
| Inlining depth 6, and no inlining of any codec | 22 | about 15% slower | Mixed, seconds 12 to 38: 12,402/s against 7,707 |
| **Depth 6, and no inlining of hashing, `Encoding` and Netty's pipeline** | | within 4% | `efficiency.json`, seconds 4 to 12: p50 413 and 177 ms against 1,974 |

The slowdowns are relative to the SDK's threads in the same run. [node-jvm.md](node-jvm.md) has the options that ship.

Against `3baa6b2`, with 40,000 in flight and the last row's limits:

| workload | `3baa6b2`, saturated/s | wait, s | `4eb11e5` | wait, s |
| --- | --- | --- | --- | --- |
| `efficiency.json`; best phase | 8,322; 23,251 | 145 | 23,300; 23,706 | 202 |
| `efficiency-mixed.json` | 6,590 | 110 | 10,950 | 96 |

No phase of either build had a p99 within 360 ms, so these runs do not show the first target. With 10,000 in flight, over seconds 30 to 42 and
with under 10 s of wait, `3baa6b2` completed 15,861/s and `d6e86ad` with those limits 23,181/s. The latter had reached 35,000/s half an hour earlier. At its best, 35,000 to 40,000/s, a transfer took
these µs: core threads 120, verifiers 105, generator 65, sockets 42, storage 32 and compiler 12. The busiest core thread ran for 70% of the time and waited for 25%.
Its profile: executing and hashing 36%, index maintenance 11%, appending to the log 9%, looking up ids 6%, answers 5%, before these changes.

A two-core member of a hot ledger, emulated with six pinned nodes at 9,000 to 10,000 transfers and reads a second, spent 49% in its core thread,
32% in checks, 7% in the collector, 6% in storage and 5% in the compiler. Those checks are about 1.4 times what its share explains; the run had
unanimity timeouts, and the locked path checks everything.

With 10,000 and then 40,000 in flight, `3f82ef1` completed 21,519 and 21,838/s with equally busy cores. The loss that the first round blamed on the
commit window did not recur, so the window is unchanged.

## Options not built

- **Vectorized Ed25519 in C.** A prototype of 265 lines ran eight independent checks in AVX-512 IFMA lanes, at 9.8 µs each against the
  provider's 48. It needs no batch equation, so the validity rule stays, and it agreed with the provider on 100,000 cases. With shares
  assigned by signature it cut the verifiers from 145 and 111 µs to 32 and 25, and with other prototypes it reached 79,000 to 90,000/s. **It does not
  ship**: it is unaudited curve arithmetic of our own, needs a native build, and one disagreement with the provider would split replicas. We
  found no maintained library that does the same.
- **No check on the leader.** It could send each request to a majority of the members first, trust their answers, of which one is honest, and let
  them remember the result. That saves a third of the checks with 3 members, about 9% of all CPU. It adds a round trip to each payment and work to the
  members, which limit a hot ledger, so it would pay only where one machine hosts the whole network.
- **Shares on the locked path.** Any 4 votes of 5 must include an honest check, so 4 members would check each request. That saves a fifth, and a vote would
  no longer be evidence against its signer.
- **Signing a wallet's whole backlog at once.** We estimate half the signatures with 30,000 requests waiting, but only in overload, and a signed request can expire.
- **A thread per ledger.** The idle cores bound its gain at about a seventh.
- **Reads and index merges on other threads.** They are each about a tenth of the core thread's time, and moving them saves no CPU.
