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

## The first vote at 10 million entries

It took 24 to 37 s in three runs, against 5.3 to 12.8 s at 1 million. The first guess, the replay window, was wrong. The
nodes' logs showed three causes.

**The newcomer was a former member.** It still held the ledger from the smaller stage, and was under 4,096 updates
behind, so it executed them: 4.5 million transfers. It lost its seat after three blocks, and the next newcomer began
again. `CatchUpPolicy` now multiplies the missing updates by the size of the last ones. A result count in the header
would be exact, but changes a signed format. The estimate triggers one download until the replica has caught up, because
on a busy ledger each snapshot could be old on arrival. No updates are fetched during a download.

**A fresh snapshot had no proof.** With 3 members the new epoch certifies nothing before the newcomer votes, so the
snapshot begun for it never committed. The peer sent its old one, and the newcomer executed up to 600,000 results, which
took about 4 s. Members of such a quorum now snapshot their head when they freeze, and the chain's record of the base
proves it. Larger quorums certify without the newcomer, so they do not pay for this.

**The restore was one event,** of 1.3 to 4.5 s, followed by one write batch with all chunks. Each chunk is now decoded,
hashed and stored on arrival, into a slot of its own. The longest such event that the logs show took 118 ms. This alone
does not shorten the first vote.

| code | first vote at 1 million entries | at 10 million | newcomer at 10 million |
| --- | --- | --- | --- |
| before, on 8 cores shared with a 400-process network | 5.3 s | 28.7 s | former member |
| restore by chunk, `CatchUpPolicy` and the faster load below | 5.8 s | 6.7 s | new |
| and the snapshot of the base | 1.6 s, 2.1 s | 2.1 s, 2.7 s | new |
| the same with 5 operators, which forces a former member | 1.9 s | 5.5 s | former member |

Each figure is one run. The former member spends 2.4 s loading its own old state in one event before it learns how far
behind it is. A rollback reloads in one event too (1.1 to 1.4 s). Loading in slices would need every part of a replica to
handle a state that is stored but not yet loaded, and was not built.

## Restart

Restarts at 10 million entries were timed right after a burst of millions of transfers, whose ids were all still in the
replay window. Restoring their fingerprints was 38% of the samples of a start, and removing the expired ones 8%. That
cost follows the rate of the last 63 blocks, not history, so the benchmark now times both cases.

One node's start on a copy of that data: 2.7 million fingerprints in the snapshot, then 270,000 results. Medians of four
alternating runs on a loaded machine, whose spread was 0.2 to 0.8 s.

| change | phase | before | after |
| --- | --- | --- | --- |
| A lookup stops at an empty slot while its shard has had no removal | fingerprints | 2.7 s | 2.4 s |
| The index is sized once, from the number of remaining chunks | fingerprints | 2.4 s | 1.6 s |
| Replay computes only the last state root | replay | 1.7 s | 1.6 s |
| Touch the slots of 1,024 keys before inserting them; not kept, as the gain is within the spread | fingerprints | 1.6 s | 1.4 s |

The whole start went from 7.0 to 5.7 s (medians of three). Transparent huge pages made it no faster. Dropping the check for
repeated fingerprints was rejected: a dishonest majority can certify them, and their expiry would crash an honest node.

An idle ledger kept its last snapshot, with millions of expired fingerprints, for 40,000 empty updates. Four expired
fingerprints now count as one result towards the next snapshot. That was not measured by itself.
