# Ledger state

## Problem

Every replica executes every transfer and commits to its whole state in every header. One ledger may hold 500,000
wallets and have 399 channels, a node hosts about six replicas, and the simulator creates ledgers of a few wallets by the
million. So an update must cost only what it touches, and an empty ledger must cost almost nothing.

Only the chosen design was built and measured. The figures for the rejected options are arithmetic.

## Options

| question | chosen | rejected |
| --- | --- | --- |
| Wallet commitment | A dense Merkle tree in order of opening: 19 levels at 500,000 wallets. Dirty leaves are sorted once per update, so shared ancestors are hashed once. | A trie by key also proves absence, but needs pointers, and chosen keys deepen it. |
| Leaf hashes | Recomputed from the row: one more hash per dirty leaf. | Stored: 32 more bytes per wallet, a quarter of the total. |
| Rows | Pages of 1,024 rows; only the first page grows by doubling. | One array doubles its memory while it grows. Objects in a hash map take roughly twice the heap. |
| Hash flooding | A key lives within 32 slots of its hash or in a balanced tree. Lookups scan one-byte tags past empty slots, so removal needs no tombstone. | A secret seed needs randomness, which the module does not have. A seed derived from the state is public. |
| Replay window | 16-byte fingerprints per expiry, with one index over all expiries and a hash chain per expiry. | One table per expiry drops in constant time, but a lookup probes up to 61 tables, because a repeated id may carry another expiry. |
| Refunded credits | A refund message acknowledges up to the refused credit, so that credit is the oldest in the outbox and is simply removed. | A refunded flag per outbox entry needs its own commitment. |
| Booking a negative net position | At the end of the update, so credits and acknowledgements in one update offset each other. | After each message, which pays into the pool what the next message must draw back. |
| Frozen destination | Operator policy. | As a validity rule it needs the destination's state at an old chain height, and no promise depends on it. |

## Measurements

`LedgerBenchmark`, four configurations at once on a shared, busy AMD EPYC machine (load average 9 of 32), serial
collector, no signature checks. Each round is 200,000 cross-ledger transfers between uniformly random wallets, the worst
case for the tree. Microseconds per transfer for debit / credit:

| wallets, transfers per update | warm-up | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| 5,000, 1 | 20.3 / 15.6 | 11.8 / 8.5 | 15.9 / 11.6 | 16.5 / 11.2 | 16.8 / 12.4 |
| 5,000, 100 | 15.1 / 11.7 | 5.6 / 4.2 | 6.6 / 5.1 | 5.8 / 3.8 | 5.9 / 4.7 |
| 500,000, 100 | 12.9 / 11.7 | 13.5 / 11.1 | 14.5 / 12.2 | 13.1 / 10.0 | 9.8 / 8.4 |
| 500,000, 1,000 | 9.9 / 6.9 | 10.6 / 8.3 | 12.7 / 10.6 | 14.5 / 11.6 | 12.5 / 10.6 |

The noise of the machine hides the difference between the last two rows. The credit column excludes the source's work on
acknowledgements.

Heap: 61.8 MB for 500,000 wallets, and 23 to 25 MB for 1,000,000 fingerprints. Writing a snapshot took 66 to 94 ms for the
wallets alone and 137 to 266 ms with the fingerprints; restoring took 0.8 to 1.1 s and 1.5 to 2.2 s.

## Found on the way

- A header proof took its ledger from the oldest ancestor and its signatures from the certified descendant. A dishonest
  quorum could have certified a header whose parent claims any other ledger, and so sent credits in that ledger's name.
  Ancestors must now be of the certificate's ledger.
- `paidToPool` is cumulative and grows on acknowledgements and stale draws, neither of which can be refused. The overflow
  check therefore sits on the debit and counts both in advance, which is why the state holds a draw limit.

The pauses of snapshots and of index growth were removed later: [snapshots.md](snapshots.md).
The replay window has since got [its own index](replay-window.md), and the tree [stores its leaves](parallel-hashing.md).
