# Halving the cost of execution and of the SDK

## Problem

In `efficiency.json`, core threads took 78 µs per transfer over all replicas, and the load generator 55 to 70 µs. The goal was to halve both.
**It is missed.** Execution is bound by hashes that released SDKs fix, and both profiles are flat beyond that.

All measurements here are from a shared Intel Xeon virtual machine with a load average of 40 to 65 on 32 cores. Equal code varied by up to 40% between
runs, so shares of a profile and pairs that ran at the same time count for more than single timings.

A profile of `03c7b432` on 12 cores, in percent of the core threads:

| work | share |
| --- | --- |
| Hashing of results, histories, channels, the replay window and bodies | 19 |
| The state tree | 8 |
| Rules and their lookups | 10 |
| Encoding, of which half is within the hashing | 13 |
| Index lookups, inserts and merges | 14 |
| Signature checks of proposals and certificates | 4 |
| Calls, peer messages, TLS and sockets | The rest |

## Roofline

With the processor's SHA instructions, two blocks take 100 ns in a long message, and a 65-byte inner node 145 ns through `MessageDigest`.
A fresh instance, or two instances used alternately, gave 138 to 152 ns. A debit and its credit take about 60 blocks on each replica, or 3 µs of the 7.7 µs in
`LedgerBenchmark 12500 200 1 zipf`. The profile has 56% inside `MessageDigest`.

| blocks per debit and credit | count | can change in format 4 |
| --- | --- | --- |
| Link hash, commitment, redacted leaf, results tree | 20 | No: SDKs recompute them |
| State tree | About 17 | Its shape, but not its nodes of two blocks |
| Channel messages and their chain | 8 | Yes, with the repair protocol |
| Body | 5 | Little |
| Salts | 2 | Yes |
| Fingerprint and replay digest | 3, now 1.3 | Changed |

## Changes

| change | gain by itself |
| --- | --- |
| `Hash` and `PublicKey` hold four longs: 40 bytes and one object, not 64 and two. Generated codecs call the reader and writer directly, and decide on a `@Since` prefix before they write a record | Encoding fell from 13 to 5% of the core threads |
| The wallet table and trees use no temporary arrays, and a dirty leaf is listed once | Not timed by itself |
| The replay digest of format 4 links 32 fingerprints at a time | 2.6% of an execution, by the profile. Restoring 1.6 million fingerprints fell from 803, 949 and 1,046 ms to 570, 647 and 652, and under C1 from 1.8–1.9 s to 0.8–0.9 s |
| `@Repeated`: the codec of `HeaderProof` reuses its last encoding, and returns one instance for equal bytes | Decoding and comparing headers fell from about 3% of the generator to under 1% |
| The SDK's pending futures are linked lists, timers share a bucket without a lock, and a call reads the clock less often | From about 7% of the generator to 4%, by the profiles |
| Arrival threads take turns of 1 ms, so that ten threads wake no more often than one | Sleeping fell from 4.2 to 1.5% of the generator. **This gain is the benchmark's** |
| Tags use the JDK's HMAC unless only C1 runs | 811 to 444 ns per tag in a loop. Under C1 the JDK's takes 3,538 ns |

`LedgerBenchmark 12500 200 1 zipf`, µs per debit and credit on one replica, best of eight rounds. Both commits ran at once on two cores, which they swapped.
The later commit also has feeds and grants in its rules.

| commit | C2 | C1 | allocated bytes, C2 |
| --- | --- | --- | --- |
| `03c7b432` | 8.03; 9.62; 10.27 | 27.8; 26.0; 28.7 | 4,660 |
| `0f7834a0` | 7.67; 9.30; 9.59 | 27.8; 26.1; 28.5 | 3,390 to 3,510 |

So execution gained 3 to 7% and allocates a quarter less. Runs one after the other had suggested 15%, which was the machine.
The generator went from 81 µs in one run to 45 to 56 in five, but those offered 50,000/s and not 110,000, on a quieter machine. By the profiles its gain is about a fifth.

## What failed or was not built

- **Prefetching** the state tree's siblings and a member's wallet rows (`5217e3c7`, reverted). With 500,000 wallets the tree's share stayed at 36 to 38%, and a member's rules fell from 11.3 to 10.4–10.8%.
- **A state root once a second** would save 8 to 10% of the core threads, or 3% of the machine, and nothing where every update has a read. A released SDK verifies a balance against the
  root of the page's header. So a ledger that freezes after a header without a root could prove no current balance, unless replicas keep older states.
- **A small tree of recent changes beside a stale one.** A dishonest leader could prove the stale leaf. If the stale tree is made unprovable, a read without an update has no proof.
- **Busy wallets next to each other in the tree** would save a third of its nodes under Zipf 1.0, by an estimate that assumes a perfect order. That is 1% of the machine, for an order that becomes part of the state.
- **Two salts per hash** would save under 2% of an execution.
- **Hashing several messages in one pass** needs a native library that no registry of ours has.

## Reads

In `efficiency-mixed.json`, authorizing, building and encoding pages took 4% of the servers' CPU, and reads about 15% of the generator's. That workload is slow because a transfer
passes 13 replicas, and because its updates were too frequent: see [saturated-pacing.md](saturated-pacing.md).

## What stands in the way

Signing is 27% of the generator, futures 10%, HTTP 9%, certificates 5% and the collector 6%. No other part exceeds 3%. On the core threads no method but SHA-256 exceeds 2.5%.
