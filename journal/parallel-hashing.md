# Hashing an update on several cores

The parts are now on by default from 1,536 items, within the [hashing stage](hashing-stage.md). This entry describes their first version.

## Problem

A ledger at 100,000 transfers a second needs a core thread under 8 µs per transfer. Executing a debit took 5 µs of it, and
three quarters of that were hashes and their encoding. The rules need none of those hashes, except the request's fingerprint.

## Options

| option | verdict |
| --- | --- |
| **Apply the rules, then hash in parts that the core thread waits for** | Built, and off by default, since it raised no rate (below). No caller changes, and every hash stays the same. |
| Hash asynchronously while the next update executes | Frees the thread entirely, but the header, which signing, storing and voting wait for, becomes a later event. The state tree would need the rows of two updates. Not built. |
| A state root only in some headers | Saves a third of an execution with uniform wallets. Released SDKs verify every read against its header's root. Not built. |
| One link of the replay digest per 16 fingerprints | Saves 3% of a debit, off the core thread, for a change of format. Not built. |

`UpdateBuilder` runs three rounds through `Workers`:

1. The hash chains: wallets' histories and outboxes, each split by index, the replay digest, and the leader's body.
2. The results tree, by subtree, with each entry's redaction.
3. The state tree, by subtree.

A wallet's head and an outbox's heads are therefore missing during an update. A channel computes them when one is read, and
`AdvanceExecutor`, the only rule that reads a wallet's head, links the entries first.

With `-Dtarnwell.parallelHashing=true` a server uses the common fork/join pool, with parts of at least 128 items, and only with four or more cores. Otherwise the
same code runs as one part. The simulator splits even small updates, and shuffles the tasks by its seed. It cannot show a
data race, so the member of every `TestLedger` uses real threads, and must agree with an operator that uses none.

## Measurements

`LedgerBenchmark 100000 2000 THREADS`: uniform wallets, no signatures, the fifth round, on four virtual cores of a shared
and busy AMD EPYC machine. Runs of equal code differ by 10%. Three alternating runs, in µs per transfer:

| code | leader's debit | member's debit | leader's credit | member's credit |
| --- | --- | --- | --- | --- |
| Before, CPU | 4.95; 6.41; 4.73 | 4.83; 6.22; 4.58 | 4.22; 5.40; 4.00 | 3.66; 4.65; 3.45 |
| All changes and the [replay index](replay-window.md), one thread, CPU | 4.37; 4.52; 4.31 | 4.33; 4.49; 4.27 | 3.49; 3.59; 3.43 | 3.35; 3.41; 3.30 |
| The same in four parts, wall time | 3.56; 2.96; 3.24 | 3.71; 2.98; 3.28 | 2.48; 2.17; 2.28 | 2.47; 2.05; 2.38 |
| The same in four parts, the caller's CPU | 2.91; 2.28; 2.47 | 3.04; 2.44; 2.59 | 2.22; 1.72; 1.86 | 2.13; 1.67; 1.80 |

Each change by itself, from two or three runs side by side on one thread:

| change | gain |
| --- | --- |
| Deferring the hashes | None |
| `-XX:+OptimizeFill`. The JDK's SHA-256 clears two arrays after each digest, with loops by default | An inner node 158 to 117 ns; an execution 2 to 15% |
| The state tree stores its leaves, for 32 more bytes per wallet | 9 to 14% |
| A channel remembers the head of its last checked delivery | 7 to 11% of a leader's credit |
| A slot of `KeyIndex` holds hash and reference, for 3 more bytes | -4 to 9%, at the median 4%, with 500,000 wallets |
| The body is encoded once for its hash and the log | One or two passes less. The benchmark has no log, so it was not timed |
| No map to count one transfer's channel, and a larger retained buffer | About 450 bytes less allocation per debit; no time |

### In a network

`benchmarks/measure one-ledger` at `972bb9bc` on 32 idle cores, with phases of 4, 5, 8 and 7 s and the promise check, which
passed. Three alternating runs. "Off" sets the common pool's parallelism to 0, so the core thread runs every part.

| workers | saturated /s | leader's core thread, µs | busiest core thread, µs | all servers, µs |
| --- | --- | --- | --- | --- |
| Off | 46,845; 53,242; 55,402 | 15.8; 14.6; 13.4 | 16.4; 14.9; 14.4 | 384; 356; 338 |
| On | 51,892; 51,685; 55,035 | 11.5; 11.8; 10.6 | 12.6; 12.4; 11.0 | 387; 394; 382 |

**The workers take a fifth off the core threads, but did not raise the rate.** Those threads were at most 80% busy
without them, so something else limits this workload. **And they cost CPU:** 29 µs per transfer over all servers, to save
about 12 on the core threads. Wake-ups and cache transfers are the suspects; the workers were not profiled. On four
saturated cores with four nodes, a transfer took 334, 346 and 398 µs without them and 348, 366 and 326 with them.

They stay on because a core thread of 14 µs caps a ledger at 70,000/s. The next step is to use them only while the core
thread's load is high, and to try fewer and larger parts.

The p99 of the first 4 s after the start was 4.3, 0.2 and 5.9 s with workers, and 0.3, 0.2 and 1.4 s without. It was not
traced, so the workers are not ruled out as a cause.

## What failed

- **Faster codecs** (`7d968d21`, reverted): arrays in place of iterators and maps, and one type lookup per hash. One run was
  13% slower and others as much faster. All codecs are a tenth of an execution.
- **Remembering the last wallet lookup** gained nothing, since the repeated lookup hits the cache.
- **A fresh `MessageDigest`**, on the guess that only one used before compilation has a schedule array to clear: 158 and 162 ns.

## What is left

On one thread, 60% of an execution is now inside `Hashing`, where an inner node takes 117 ns. About 15% are cache
misses in the wallet table, its tree and the replay index. Under C1, which one-core nodes use, a debit takes 11 µs, and
8% of it is `Arrays.fill`, presumably the provider clearing its buffer.

Still on the core thread:

1. The rules and their lookups. A member could look up all wallets of an update beforehand, in parts.
2. The waits for the three rounds, and the caller's share of them. The asynchronous stage would remove both.
3. A member's body hash, in `UpdateIngest`, which depends on no state and could run on the thread that decodes the frame.
4. Encoding the results for the log, whose blocks are independent.
5. The hash chain of a delivery. One hot wallet's history is a sequential chain too, on one worker.
