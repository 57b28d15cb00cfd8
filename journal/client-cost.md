# What clients cost

## Exchanges

On 40 machines at 5,000/s, the busiest one-core leader served about 900 calls a second, nearly each in its own HTTP exchange: two packets and a wake-up.
A call for a credit arrives at least half a round trip before that credit can commit, so it and reads now wait up to a sixth of the node's latency for a
submission to travel with. Submissions are spaced by a fortieth of it. An idle node still gets a call at once. This was not timed by itself.

One duplex stream per client and node would also merge the answers of an update into one packet. It was not built: HTTP is about 4% of a one-core
node's process, and with 400 nodes a client sends most of them only a few calls a second, which nothing can merge.

## Unreachable nodes delayed the batches to all others

In [the national run](earlier-national-runs.md), the SDK's batching took 27 ms of a typical transfer. We suspected connection setup, but the traces show a spacing:
for ledgers 0 to 9 the delay was about uniform between 5 and 60 ms, for ledgers above 150 its median was 3 ms, and in the warm-up all medians were 1 to 6 ms.
The spacing grew with the fifth power of the batches in flight to *all* nodes, and 60 ms means about 2,800. Healthy traffic explains half of that.
A batch to one of the 34 machines without links stayed in flight for its timeout of 15 s. The run did not record the count, so that part rests on the model below.

`BatchPacer` now applies that shortage from 1,536 batches only to a node without a timely answer in the last 750 ms, and to the others from 3,072. The hard limit rose from 3,072 to 4,608.
The table is the model in `BatchPacerTest`, run for 40 s: one client, 500 nodes of Zipf popularity, and every call a submission.

| Calls/s | Latency, ms | Unreachable nodes | Mean delay, ms: before | After | Most batches in flight: before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 8,000 | 200 | 0 | 0.8 | 0.8 | 1,373 | 1,373 |
| 8,000 | 200 | 35 | **22.9** | 1.1 | 3,149 | 3,983 |
| 15,000 | 300 | 0 | 6.7 | 2.0 | 2,719 | 3,434 |
| 15,000 | 300 | 35 | 38.7 | 3.2 | 3,161 | 4,304 |
| 8,000 | 5,000 | 0 | 1,604 | 584 | 3,662 | 5,040 |

Keeping the hard limit at 3,072 for unresponsive nodes gave 0.8 and 2.1 ms in the rows with unreachable nodes. It was rejected: healthy traffic alone can exceed that count,
and a node whose link has returned would then get nothing until its four old batches had timed out.

## The generator's JVM

`efficiency.json` on three 8-core virtual machines, one run each, with the generator on the same cores.

| generator | saturated, transfers/s | its lag at p99, ms | its cores in the first 10 s |
| --- | --- | --- | --- |
| ZGC | 10,475; 6,520; 9,778 | 987 to 2,163 | 2.1 to 2.8 |
| Parallel collector, touched heap, huge pages, the nodes' AOT cache | 14,212; 10,293; 13,366 | 52 to 58 | 1.9 to 2.2 |
| The same with little inlining | 14,757; 9,454; 15,038 | 46 to 71 | 1.4 |

These machines fault pages in slowly, which we take to be ZGC's loss; we did not count the faults. **This gain is the benchmark's, not the servers'.**
Load shards on their own machines keep ZGC, because their pauses would count as latency.

## One thread signed a whole backlog

In a saturated `one-ledger.json` the generator's arrival threads took 0.5 to 0.66 cores whether 13,000 or 43,000 transfers a second completed, so they
were not signing. After its first `OVERLOADED` a ledger's `CallWindow` stays full, and its one grant task signed and sent every request. At an estimated
20 µs each, that allows about 50,000 a second. No thread looked busy, because each task ran on a random timer thread.

A task now takes 64 permits, and another starts for each 64 that wait. `CallWindowTest` shows the concurrent tasks. This commit's servers
saturate first, so the gain was not measured when it was made, and the generator has not been seen above 44,000 a second on one ledger.

## The answers of one update

`ClientBenchmark 20000 20000`, a test class of the client, pays through the SDK against a ledger in memory, with updates of about 450 results.

| Share of the SDK's CPU time | Before | After | Change |
| --- | --- | --- | --- |
| Signing | 32% | 34% | None: it is 13 to 15 µs in the provider |
| Merkle paths | 8.7% | about 3% | A thread remembers its last inner node per level |
| Hashing a cached certificate again | 3.4% | under 1% | The cache compares the certificate and its epoch's record |
| Allocation | 12.5 KB | 11.0 KB | |

One profiled run each, on shared cores, whose rounds ranged from 35 to 48 µs before and from 28 to 43 µs after. Stopping at the first known node of a path would
save the comparisons too, but a receipt could then hold wrong upper siblings, and fail at the next verifier.

Against 0.3.0 with its fixes, the whole generator went from 97, 89 and 80 µs to 87, 85 and 79 µs on a saturated `efficiency.json`, although it completed fewer transfers.
That difference is within the range. Its profile there is flat:

| Work | Share |
| --- | --- |
| Signing | 14% |
| Sleeping and waking: arrival threads 7, event loops 6, timers 5 | 18% |
| Drawing and recording arrivals, of which 70% are never sent | 8% |
| Collector and compiler | 6% |
| Verifying proofs | 7% |
| Writing requests | 4% |
| `Scheduler.trackFuture` | 4% |
| Decoding | 4% |
| `CoarseTimers`, whose keys share their low bits and so one bin of its map | 2% |

Next: fewer arrival threads, a list in place of the set of pending futures, and mixed timer keys. Together they are under 2% of the machine.

## A payment through each client

Eight operators and the client on three shared cores, with `benchmarks/SequentialPayments.java` and `sdk-typescript/scripts/time-payments.ts`.

| Client | First payment of a process | Later ones, median |
| --- | --- | --- |
| Java SDK, without an AOT cache | 885 ms | 27 ms |
| TypeScript SDK, after its modules have loaded | 179 to 203 ms | 24 to 27 ms |
| `wallet pay`, the whole process | 0.48 to 0.59 s; 0.3.0 with its fixes, alternating: 0.47 to 0.60 s | |

Later payments wait for the ledgers, not for the client. The worst gap was CPU time: TypeScript signed in JavaScript, which shows when wallets cannot share a signature.
With 128 wallets that each pay one at a time, in the last round of three alternating runs:

| Signer | CPU µs per payment | Median ms |
| --- | --- | --- |
| noble | 1,786; 1,953; 1,451 | 220; 258; 178 |
| WebCrypto, and noble where that is absent | 989; 893; 899 | 140; 117; 117 |

The rest is flat: hashing 13%, WebCrypto's calls 12%, JSON 10%, `fetch` 8%. The Java SDK's first payment was not profiled.
