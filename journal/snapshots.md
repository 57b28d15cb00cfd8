# Snapshots and index growth without pauses

## Problem

A snapshot was encoded in one event and stored in one write batch: 66 to 94 ms for 500,000 wallets, and 137 to 266 ms
with a million request fingerprints (`LedgerBenchmark`). Doubling the replay window's index rehashed every key in one
event too. On a one-core node either pause stops every ledger that the node serves.

## Options

| option | verdict |
| --- | --- |
| Encode on another thread | It needs a frozen copy anyway, and a one-core node has no other core. Not built. |
| Copy all pages at once | 40 MB for 500,000 wallets, which the next young collection copies again. Not built. |
| Copy-on-write pages | One write copies 80 KB, and each copy becomes the live page, so it is promoted and the old page is garbage in the old generation. Not built. |
| Keep the old value of each row that changes ahead of the cursor | Chosen. Memory follows the transfers during the snapshot, not the state. |

Fingerprint buckets only grow, so a row count freezes them. Channels are copied by reference. `Snapshotter` writes one
chunk of 1 MiB every 40 ms, or every 2 ms while a newcomer waits, into the second of two slots. The manifest switches
slots once the header is saved, so a crash leaves the older snapshot intact.

`KeyIndex` has 64 shards whose load limits range from 55% to 80%. With equal limits all shards would double within
seconds of each other, because they fill at the same rate.

The pause was bounded by construction and not timed by itself afterwards.

## How often

A snapshot is due after one result per 32 bytes of state. For 500,000 wallets that allowed 1.7 million results, about
ten seconds of replay, so the threshold is now capped at 400,000 results.

## A wrong first version

A peer waited at most one tick for the fresh snapshot and then sent its old one. With short blocks the newcomer of the
age benchmark always got the old one, replayed 3,000 updates, and its epoch was frozen for a stall before its first vote.
Now the peer stays silent while the snapshot makes progress, and refreshes at most once a block, so that a busy ledger
cannot keep a requester waiting for one snapshot after another.

## Open: the first vote at 10 million entries

| run | first vote at 1 million entries | at 10 million | restarts |
| --- | --- | --- | --- |
| 2 s blocks, full replay window | 12.8 s | 36.9 s | 6.6 to 8.4 s, then 8.5 to 10.3 s |
| 3 s blocks, emptied window, limit of 128 chunks | 5.3 s | 24.1 s | 6.9 to 7.0 s, then 11.7 to 26.0 s |

In the first run's smaller case, the newcomer restored its snapshot in one event of 2.3 s, passed the three blocks that a
new epoch gets, and lost its seat to a second newcomer. The larger cases were not profiled. The guess that the replay
window explains the growth was not confirmed, since emptying it left most of the difference. Candidates are a repeated
unseating, and a download of the older, larger snapshot.
