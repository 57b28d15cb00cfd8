# The stored records of format 4

## Problem

A transfer took 683 bytes per replica on a busy ledger and 2,427 on a quiet one, and an idle ledger 19 MB a day. The targets were 500, 1,100 and a quarter.
One node of the quiet run, with 1,566 transfers, held these rows before compression:

| Rows | Before, KB | After, KB |
| --- | --- | --- |
| Bodies | 1,676 | 843 |
| Headers with signatures | 936 | 879, of which the signatures are zeros |
| Results | 836 | 833 |
| Certificates | 539 | 59 |
| Snapshots and index | 376 | 376 |

Dropping evidence, signatures and most certificates was estimated at 749 bytes for quiet updates. With the 589 bytes outside the archive, that alone misses the target.

## What was built

| Change | Why |
| --- | --- |
| Evidence, signatures and most certificates go to tables that are trimmed | They matter only until every member holds the update |
| A header's parent, body hash and results root are XORed with the values that its group yields | They are 96 of about 200 random bytes of a small update |
| A large body is compressed with its results as the dictionary | It repeats their keys, ids and memos, and they are in other groups |
| Zstandard replaces LZ4, in the archive and in RocksDB | It takes a dictionary, and codes the many small numbers better |
| No tombstone is written for a key that RocksDB's filters exclude | Most trimmed rows never leave the log |

One run each, of six nodes on three shared cores, in bytes per transfer and replica:

| Code | Busy | Of that, archive | Quiet | Of that, archive |
| --- | --- | --- | --- | --- |
| Format 3 | 683 | 617 | 2,427 | 1,838 |
| Format 4, with LZ4 in RocksDB | 424 | 348 | 1,128 | 678 |
| With Zstandard in RocksDB | 418 | 347 | 1,084 | 682 |
| And no flush of RocksDB at a start | 409 | 348 | 965 | 675 |

The quiet run lasts 45 s, so its figure includes the snapshots of 3,000 wallets and their opening balances. The last row saves nothing per transfer: the method restarts
the nodes, and the flush had kept a superseded snapshot of each ledger. With other tests on the same cores, updates were fewer, and the third row's code took 393 and 816.
An idle update took 71 bytes in the archive and 28 in RocksDB, over 3,191 updates with quorums of 3 and blocks of 500 ms.
The other changes were not measured one by one.

## What compression costs

Zstandard was the largest cause of format 4's [lower throughput](capacity-benchmarks.md). These are shares of the CPU time of eight saturated nodes on three
shared cores, from one profile each of `efficiency-mixed.json`.

| Code | Archive | RocksDB's flushes | Busy bytes | Quiet bytes |
| --- | --- | --- | --- | --- |
| Format 3 | 0.8% | none in the sample | 683 | 2,427 |
| Format 4 as above | 3.6% | 2.0% | 409 | 965 |
| Level 1 for plain groups, one context per thread, and uncompressed flushes: rejected | not profiled | not profiled | 423 | 1,200, above the target of 1,100 |
| The same with LZ4 flushes: chosen | 3.4% | 0.4% | 414 | 1,043 |

Compactions still write Zstandard. New contexts had taken 0.4%. A quarter of the archive's remaining time indexes each body's dictionary, which is used once;
[packing](store-cpu.md) has since replaced it for large updates.

## Options that were not built

| Option | Reason |
| --- | --- |
| Recompute results and headers by execution | An unauthenticated read could cost a replay from a snapshot. |
| Omit the hashes in `LedgerLog` | A header would depend on rows that a backfill has not yet fetched, or that damage has taken. Inside a group, the unit of damage stays the same. |
| Groups as large as an update | Each read of one result would decompress all of it. |
| Results compressed against the body | The frequent read would pay for the rare one. |
| Exactly every 32nd certificate | On a busy ledger each header is in another group, so a proof would read 32 groups. The interval counts results too. |
| Compacting a checkpoint | It would lower the short runs' figures by removing superseded snapshots, and save nothing on a running node. |

## When evidence is trimmed

A proposer's signature convicts it together with a conflicting proposal, which a member may hold without anyone knowing. Once all members have signed a descendant, none does.
So a unanimous certificate releases the updates below it, a tick later. Without one they stay for 30 blocks. The signature alone
[stays longer](bugs/trimmed-proposal-convicts-nobody.md), until every participant holds the update.

The certificates of deliveries were restored by a replay from the snapshot. They are now stored in every tick, in the event that trims.

## The audit

A trimmed delivery names no certificate of its source. The audit instead extends the destination's inbound hash over the source's outbox, and compares the result with
the source's newest channel head. Heads are read at different moments, so for a channel that moved it uses the state before the oldest head's time. No update precedes a message
that it delivers, so that cut is consistent. It also compares amounts there, which it did not do under load before. A stalled ledger holds the cut back.

## Costs

- The proof of an old update carries up to about 32 headers, or 8 KB.
- The first read of a header in a group of small updates hashes that group. A damaged group of results also takes the large body that follows it.
- The derivation of those hashes is now part of the stored format. A checksum of the restored group turns a change of it into reported damage.
- Commit latency and throughput were not measured before and after.
