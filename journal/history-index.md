# Storing results and indexing history

The sections from "Sorted runs" on describe format 3, which replaced the indexes and the blob files of the earlier ones. Format 4 [moved the runs to their own files](store-cpu.md).

## Problem

Every replica wrote two RocksDB rows with random keys per result, one of them a second copy of the entry. An update's
results were one value, so proving a single result of an update that had left memory decoded and hashed up to 8,000
results. That is the normal case for a call for a credit that arrives late, so a node that fell behind got slower.

## Results

Results are stored in aligned blocks of 32. Each block carries the path from its subtree to the results root, so a proof
costs one read and 63 hashes in an update of any size.

That was not enough by itself. In an overloaded run the late path still took 12% of all server CPU: 4.5% in the index
scan, 6.4% in reading certificates and headers, 4.8% in the block (the parts overlap with other callers). Small LRU
caches of blocks, header proofs and index runs share that work among neighboring credits.

## Wallet histories and credits

| option | verdict |
| --- | --- |
| Each entry points to its predecessor's location | No index rows, but the head's location would have to be in the signed state for newcomers, and old pages need skip pointers. Not built. |
| Sort and store a whole segment of results at once | Ten thousand rows in one event and one synced batch: a pause. Not built. |
| One open run of locations per wallet, stored oldest first | Chosen. |

A run is stored when it has 128 locations, is 100,000 results old, or is the oldest of more than 8,192. The log records
the height below which everything is stored, and a restart indexes the rest again. Runs can therefore overlap. A run's
length is part of its key, since otherwise a shorter repeat would overwrite a longer run that ends at the same number.
Credits use the same structure, keyed by source ledger.

The cost: a page of history is up to one read per entry, where it was one scan. That is unnoticeable from the page
cache. A page of 1,000 entries from a cold disk was not measured.

## Requests

Every submission needs a negative lookup over all history, so there is still one row per request. An index of our own
with sorted runs would need one read per run, or filters that grow in memory; RocksDB's filters are the better deal.

The first key was a hash of wallet and id, which spreads lookups over every filter partition of every file. The key is
now the id, then 16 bytes of the wallet's key. With time-ordered ids, which the Java SDK creates (UUID version 7) and the
load generator has always had, insertions and lookups stay in the newest partitions. Random ids are correct too, but
their lookups miss the block cache once the filters outgrow it, at about 3 million requests with the default 8 MiB (an
estimate from 10 bits per key).

## Blob files

Universal compaction rewrote bodies and results, which never change. They now have a column family with blob files.
Blob files for the whole store were rejected, because overwritten snapshots would stay in them as garbage.

Together with the new request key, compaction fell from 4.0% of server CPU to 0.5% in one pair of profiles, and to 4 to
8 µs per transfer (2%) on the idle machine. The two changes were not measured separately.

## Sorted runs

To keep the earliest result of a reused id, every replica read the row before writing it: 8 reads and 47 µs per transfer, and the
cause of a lower saturated rate than the first release's. The verdict above against an index of our own missed that the store can hold the
filters and the pages' last keys, so that its own order finds them and memory holds only bounded caches.

| option | verdict |
| --- | --- |
| The location in the row's key | No read, but a row per entry. In the prototype, removing only the reads gained -5 to 31%, and the rows too 29 to 36%. |
| A 64-bit hash of the id as the key | Smallest, but time-ordered and sequential ids would lose their locality. Not built. |
| Merging on another thread | A one-core node has none to spare, and the simulator would not run it. Not built. |
| One log-structured multimap for requests, incoming payments, histories and credits, merged in slices | Chosen. |

An entry is the whole id (or a sequence number), a seeded hash of the wallet, and a location. **An entry is only a candidate**, which a lookup
compares with the stored result. That one rule handles hash collisions, rollbacks (nothing is removed), repeats after a restart, and reused
ids (the earliest match wins).

The newest 8 to 12 memtables of 8,192 entries stay in memory, and a restart rebuilds them from the results. Four at a time become a run, and
four runs of one size class a larger one. A slice of about 2,048 entries runs every 4 ms. If merging falls behind, each update pays for a part in
proportion to its size. A restart discards an unfinished merge. Backfilled updates become runs at once, since no restart would replay them. A
young index has smaller memtables, so that simulations flush and merge without a special setting.

A leader keeps its last 8,192 committed results with their trees, and 65,536 for a while after a call has missed a recent one. Always keeping that
many would promote every result to the old generation. This was reasoned, not measured.

An old store is indexed again from its results at the first start. Reading the old rows as an oldest run would have kept two indexes for ever.

Three alternating runs against the parent commit, as in [storage.md](storage.md#a-log-of-our-own). The host was contended in the first two pairs.

| | before | after |
| --- | --- | --- |
| `efficiency.json`, saturated /s | 15,225; 18,000; 25,538 | 24,020; 28,898; 33,990 |
| Its server µs per transfer | 642, 561, 412 | 427, 368, 334 |
| Its median node's RSS, MiB | 475, 486, 514 | 555, 571, 598 |
| Its p99 at 25,000/s in the third pair, ms | 1,221 | 2,394 |
| Tiny updates, cores of all nodes | 6.42, 6.47, 6.02 | 6.39, 6.47, 6.14 |

### An old ledger

The index alone on a real store, with C1, in thread CPU time on a busy machine; one run each. A transfer adds five entries to two ledgers.

| ids | absent id at 1 million entries | at 20 million (11 runs) | adding an entry | merging, per entry | slice p50; p99; max |
| --- | --- | --- | --- | --- | --- |
| Time-ordered, a tenth random; first version | 2.5 µs | 1.8 µs | 84 ns | 1.3 µs | 0.5; 1.5; 6.2 ms |
| Random; first version | 10 µs | 183 µs | 78 ns | 2.0 µs | 0.6; 3.9; 8.6 ms |
| Random; a full cache evicts from the run with most filters | 6 µs | 173 µs | 89 ns | 2.0 µs | 0.6; 3.9; 10.9 ms |
| Random; and directory blocks | 9 µs | 98 µs | 83 ns | 1.9 µs | 0.6; 4.1; 8.3 ms |

The first version found each filter with a range scan. Cached blocks of 64 pages' last keys make that a point read. **Random ids still cost a read
per large run** once their filters outgrow the cache, at 2 million entries. The old index was not measured on this case.

### Pages of history

A page of 20 entries read up to 20 result blocks, each from a compressed group, and took 47% of a hot ledger's thread. A cache that only reads fill
would still load every entry once, so a wallet that was read also gets its later entries as they are appended: its newest 24, encoded, up to 180,000 per ledger.

One ledger on a real store, with 100,000 wallets drawn by Zipf 0.99 and a page per ten entries. Thread CPU time between 750,000 and a million entries, in three
concurrent pairs of runs:

| | before | after |
| --- | --- | --- |
| A page, µs | 315, 321, 338 | 75, 74, 75 |
| Appending an entry, µs | 1.2, 1.2, 1.2 | 2.6, 2.4, 2.6 |

On a network of 8 ledgers with `ledger_size_zipf` 1.5, 8,000 transfers a second and a read per transfer, three alternating runs on a contended host showed no
gain: p99 was 325, 331 and 188 ms before and 307, 198 and 205 ms after, and the hot thread was 80 to 91% busy in all. A wallet's first page costs as before.
