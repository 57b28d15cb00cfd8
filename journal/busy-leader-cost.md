# The core thread of a leader with a read per transfer

## Problem

In `national.json` ledger 0's leader serves 15,000 debits and as many reads a second, and its core thread was at 72 to 97%. `hot-destination.json` needs all 32 cores, the generator's included.
Earlier profiles had no reads, or wallets without the recovery key that `wallet create` gives them.

The case: `one-ledger.json` with 800,000 wallets, `ledger_size_zipf` 2 and a read per transfer, at 15,000/s on 16 cores. The host was contended, so only shares of a profile count.

## Changes

One profile before, and one after all changes. The host allowed the second only 4,900 transfers/s, with smaller updates, so the shares are not exactly comparable and no rate is.

| Percent of the leader's core thread: before, after | Cause | Change |
| --- | --- | --- |
| Finding a wallet's keys and state: 11.7, 8.8 | Every wallet with a recovery key was five objects in a `HashMap`, read for each authorization, leaf and posting | The recovery key is in the wallet's row. Only view keys and new signing keys use the map |
| Credentials' signatures: 7.2, 1.6 | Beyond 128 waiting checks, and for a repeated credential, the core thread checked them. 128 last about 20 ms, less than one update's execution | Up to 128 calls per verifier thread wait, and 512 at most. Repeats share one check |
| Locating history entries: 9.4, 2.1 | A history's entries were read in the background, but the pages that locate them were read and decoded before that | The core thread probes only the filters, and the background task reads the pages |
| Of the generator, virtual threads: 20, 0. About 3 points were the reads' own work | The Java SDK started a virtual thread for every page of over 16 entries, in case it had to be split | The thread starts after the whole page has timed out |

`LedgerBenchmark 500000 500 1 zipf`, now with recovery keys. Three pairs, each at the same time:

| | Map | Row |
| --- | --- | --- |
| CPU µs per debit and credit on one replica | 11.03; 10.87; 11.04 | 9.76; 9.38; 9.61 |
| Heap, MB | 148 | 87 |
| Restoring the snapshot, ms; one sample per run, cause untraced | 633; 625; 737 | 744; 856; 804 |

A wallet without a recovery key takes 32 more bytes. The second and third changes save no CPU in total. Calls that waited for a credential's check run outside their client's share of the core thread,
so a flood of credentials can now queue 512 short pages there in place of 128. We chose that bound over 128 per thread without a cap, which would allow 2,048.

## Pending calls

The bounds by size count a plain transfer as one unit, as the bounds by number did. But a submission is refused once its address holds a third of the node's units for that ledger, in calls of any kind.
These figures are computed, not measured:

| One address sends a leader, per second | Units | Longest mean time per call without a refusal |
| --- | --- | --- |
| 15,000 debits and 15,000 reads, below 16 cores | 32,768 | 360 ms |
| 20,000 debits, 20,000 reads and 12,000 calls for credits, as `hot-destination.json` does at 60,000/s | 65,536 | 260 ms |
| The same, now that short reads and calls for credits take one unit from 16 cores on, as submissions do | 65,536 | 420 ms |

A transfer of 400 ms is two calls of about 200 ms.

## What remains

- The rest of that profile is flat. Hashing takes 15%, and no other part over 9%. In `LedgerBenchmark`, hashing is two thirds of an execution.
- Ledger 0's leader on its own machine, in `national-busy.json` and before these changes, had its core thread at 59%. Locating history entries took 7.7% of it, and request ids 7.6%.
  Jobs of under four signatures took 9.2%; they run on that thread, and become rarer as batches grow.
- The longest event is a [rollback's reload](bugs/j33-reload-blocks-node.md). In a run of the two busy ledgers on 40 machines, no 8-core node had an event over 100 ms or a collection over 60 ms before the faults.
