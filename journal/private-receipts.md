# Receipts without balances

## Problem

A receipt held both wallet entries, and so both balances. The payer fetches the payee's entry by design.

## Options

| option | why not |
| --- | --- |
| A second leaf per entry, without the balance | Its Merkle sibling is the full entry's hash. A payer who pays twice knows `previous` and can search the balance. |
| Replace balance, sequence and `previous` by their hash | The same search. |
| Salt from the request's signature | The payer knows it. |
| Salt the entry, and keep using the leaf hash as the wallet's head | The payer knows the leaf hash. If it opened its wallet next to the payee's, its own state path holds the payee's state leaf, whose only unknowns are balance and sequence. |
| Salt the entry, link the history by the full hash, publish a hash of that | Chosen. |

Execution is deterministic, so the secret comes from the leader, in the body, which only participants and auditors see.
Each entry gets its own salt, because its owner sees it.

## Cost

Four hashes per entry instead of one, and 26 more bytes. Microseconds per transfer in `LedgerBenchmark 5000 100`, the
last two rounds of three alternating runs on a machine with a load of 44 on 32 cores. They include the other rules of
format 2.

| run | debit before | after | credit before | after |
| --- | --- | --- | --- | --- |
| 1 | 5.5, 5.0 | 5.4, 5.4 | 3.7, 3.8 | 3.7, 4.0 |
| 2 | 3.4, 3.8 | 6.5, 6.5 | 2.4, 2.8 | 4.3, 4.8 |
| 3 | 6.1, 5.4 | 7.1, 6.6 | 3.9, 4.0 | 4.8, 4.9 |

## Wallets without an entry

Their leaf had a zero head, so a neighbor could test guesses of the balance. A salt field in the state would stop clients of format 2, so the head holds
the salt, and the first entry still follows zero. The update that starts format 3 salts older ledgers, which leaves their histories unchanged. A new genesis
has its own salt, so that its first update does not hash every wallet again. A path that was served before the upgrade stays guessable.
