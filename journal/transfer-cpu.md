# CPU per transfer

The target is 70,000 transfers a second on 16 cores at 160 µs of server CPU each. It is missed: the efficiency network
saturates near 40,000 a second at 313 to 328 µs.

Runs are single ones on 16 cores of an idle 32-core AMD EPYC virtual machine, load generator included: 15 s of warm-up
at half the rate, then 20 s, with at most 100,000 in flight. Thread times come from `/proc`. Two similar runs can differ
by 20%, so only the larger differences count.

## What the cost consists of

| part | µs per transfer |
| --- | --- |
| 3.1 to 3.3 signature checks | 149 to 166 |
| core threads: execution, indexes, encoding, TLS, HTTP | 67 to 81 |
| C2 compiler | 42 to 47; 17 after a minute |
| synced writes | 13 to 16 |
| flushes and compactions | 12 to 21 |
| garbage collection | 6 to 12 |
| load generator, not counted in the target | 53 to 70 |

A check costs 50 µs on these machines, also in a bare loop on a shared one, where the [roofline](roofline.md) assumed 36.
The operator and two of three members must check each request, so the checks alone take the whole budget. Only batch
verification would lower that, and no maintained library has it. The core threads' profile is flat: execution is 30% of
it, appending to the log and indexes 12%, and the request lookup 6%.

## Experiments

| change | offered/s | completed/s | µs | verdict |
| --- | --- | --- | --- | --- |
| Heap of 32 MiB plus 512 bytes per wallet | 40,000 | 15,842 | 648 | |
| Young generation of 256 MiB | 40,000 | 39,171, p99 631 ms | 328 | Kept; the rows below include it. |
| C2 only for per-entry packages, by compiler directives | 40,000 | 35,518 | 347 | Halves compile time, but slows the core threads. Dropped. |
| C1 only | 40,000 | 20,243 | 534 | Dropped. |
| Less inlining and higher C2 thresholds | 40,000 | 21,022 | 494 | Dropped. |
| 60 s of warm-up | 50,000 | 37,131 | 313 | Warm-up is not the limit. |
| 3 verifier threads, huge pages | 42,000 | 30,949 | 403 | Dropped. |
| Lowest priority for verifier threads, huge pages | 42,000 | 40,462 | 320 | Within the noise, and needs `-XX:ThreadPriorityPolicy=1`. Dropped. |

Later, at `a147ef7`, three sets of flags ran in turn, twice: 60,000/s offered with at most 20,000 in flight, measured for
18 s after 27 s.

| flags | completed/s | µs | generator cores | verdict |
| --- | --- | --- | --- | --- |
| Defaults | 38,724; 43,144 | 313; 292 | 2.4; 2.5 | |
| Generator: parallel collector, 2 GiB young generation, huge pages, no Netty leak detection | 40,188; 45,367 | 316; 284 | 2.0; 2.1 | 4 to 5% is within the noise, and its pauses would count as latency. Dropped. |
| Servers: 768 MiB young generation, huge pages, no Netty leak detection | 42,366; 40,459 | 295; 316 | 2.6; 2.5 | No gain. Dropped. |

- **SHA-256.** The JDK's replaces the provider's when C2 runs: debit and credit fell from 7.9 and 5.6 µs to 5.5 and 3.8 µs
  in one pair of `LedgerBenchmark` runs on a busy machine.
- **Native keys.** Young collections took 100 to 290 ms at saturation. Every imported wallet key waited for the
  provider's cleaner, and so survived one. Destroying it after the check cut the pauses of a loop of checks from 39 to
  66 ms to 1 ms. This came after the runs above, and its effect on a network is not measured.
- **Pacing.** A long queue shortens the update interval to a third at most, and large updates carry the previous
  certificate so that members can release them. Both were in all runs above; neither was measured by itself.
- **Storage.** See [history-index.md](history-index.md).

## Shared checks, timed by themselves

At `0acc51e`, with 60,000/s offered and at most 20,000 in flight, over the last 10 of 30 s. Three alternating runs each.

| members check | completed/s | µs |
| --- | --- | --- |
| their share | 31,798; 36,089; 39,026 | 398; 358; 333 |
| everything | 30,967; 35,977; 34,734 | 427; 372; 386 |

Sharing saves 4 to 14% of the CPU, 7% at the median, where the count of checks predicts 13%. It stays.

## One signature for a wallet's concurrent payments

The SDK signs a wallet's requests at most once in 10 ms, under one Merkle root, and a node checks each root once. With
Zipf 0.99 at 40,000/s that should remove a third of the signatures; 50 ms would remove 47%, and 100 ms 54%. Format 2 arrived
at the same time, with a salt and two more hashes per entry, and the two cancel. Three alternating runs, over the last 10 of 32 s:

| commit | completed/s | µs |
| --- | --- | --- |
| `0acc51e` | 30,055; 39,100; 36,976 | 415; 330; 348 |
| `98785e6` | 33,375; 38,074; 36,450 | 363; 319; 337 |

A profile of that network on a busy machine, from 30 to 43 s after its start, has signature checks at 28%, core threads at
34%, the optimizing compiler at 23%, RocksDB at 9% and garbage collection at 4%. So free signatures would give 1.4 times
the rate, and 2.2 times is out of this design's reach.

## Batch verification

We found no maintained JVM library that has it. The maintained ones are in Rust and Go (`ed25519-zebra`, `ed25519-consensus`),
and would need a native build of our own. They also use the cofactored equation of ZIP 215, because only that gives a batch
and a single check the same answer. That is another validity rule than the one that stored signatures and the TypeScript
SDK follow. Halving 28% would gain 16%, which does not pay for both.

## The rate fell with format 2 and failover

Three alternating runs of the ramp in [second-release-performance.md](second-release-performance.md#methods), over its last 10 s:

| commit | completed/s | µs | server cores | leader changes |
| --- | --- | --- | --- | --- |
| `0acc51e` | 34,156; 43,320; 45,795 | 327; 285; 273 | 11.2 to 12.5 | |
| `0483635` | 28,073; 29,479; 34,322 | 360; 339; 311 | 10.0 to 10.7 | 3; 1; 0 |

So flapping is not the cause. The idle cores suggest a serial limit: the busiest ledger's core thread now also computes
salts and commitments, and reads the store for each request and credit. That is not confirmed by a profile of that thread,
which is the next step.
