# The store's processor time

## Problem

In `efficiency.json` a transfer cost the servers 296 µs. The archive's compressor took 23 of them, the flusher 11 and RocksDB 8, and the index took a fifth of the core threads.
A profile of two nodes showed why:

| Samples, of 28,699 | Where | Cause |
| --- | --- | --- |
| 1,350 | Compressor | Zstandard indexed an update's results as a dictionary, and used that for one body |
| 700 | Compressor | It searched result blocks for matches, although 116 of an entry's 197 bytes are random |
| 895, and a third of the flusher | RocksDB | Index pages and snapshot chunks went through its log, a write buffer, LZ4 and Zstandard. Each merge of runs repeated that |
| 640 | Core thread | A new id probed up to 12 memtables and every run |
| 445 | Core thread | Memtables were sorted and encoded in slices |

The roofline of the archive is to copy a replica's 750 bytes per transfer a few times, and to write 320: under 1 µs, or 4 µs for four replicas.

## Large updates

The rows of a saturated node, on one thread, per transfer and replica:

| Result blocks | Bytes | µs |
| --- | --- | --- |
| Uncompressed | 406 | |
| Zstandard, level 1 | 215 | 2.05 |
| Level -1 | 215 | 1.28 |
| LZ4 | 262 | 0.90 |
| **Packed by the entry's layout**, with the group's header and checksums | 232 | 0.51 |

| Bodies | Bytes | µs |
| --- | --- | --- |
| Uncompressed | 343 | |
| Zstandard, level 3, with the results as its dictionary | 103 | 4.23 |
| `compressUsingDict`, which builds no dictionary object | not measured | 2.29 |
| LZ4 alone | 211 | 0.69 |
| References to the results' keys, ids and memos, then LZ4 | 108 | 1.12 |
| The same, then Zstandard at level -1 | 89 | 1.24 |
| **The same, expecting the entries' order before it builds a hash table of ids** | 89 | 0.78 |

The packed forms together are as small as before, at 1.3 µs in place of 6.3. The compressor threads are gone. A block has its own group, so a read of an old entry takes 6 to 8 µs
in place of 17 to 21. Small updates still share Zstandard groups, where the repeated headers matter and the volume does not.

Both forms are lossless for any bytes. Only the choice of what to omit assumes a layout, so a new kind of result or request costs space and nothing else.
A packer driven by the records' schema would have made the stored format depend on every record, at an estimated 1 µs more. It was not built.

## Index runs and snapshots

| Option | Verdict |
| --- | --- |
| No compression in RocksDB | A quiet ledger then [misses its limit](stored-records.md#what-compression-costs), and every compaction still copies the pages. Not built. |
| RocksDB's blob files | They mix runs that live for seconds with ones that live for years, and collect garbage by age. Not built. |
| **A file per run and per snapshot, with pointers in RocksDB** | Chosen. A file is deleted with its last pointer, so nothing is rewritten and no garbage stays. |

The pages still pass through the node's own log, which keeps an event's writes atomic. Snapshot chunks under 128 KiB stay in RocksDB, which compresses them.

## The index

The id horizon skips nothing on a replica that has the history. Using it there would have weakened the check on upgraded ledgers, and it covers only version 7 ids. Two exact shortcuts replace it:

- A run remembers the gap between two adjacent keys in which its lookups keep missing. All new time-ordered ids fall into one gap, whatever far-future or random ids the run holds.
- A memtable has a filter of 512 bytes over the ranges of its keys, which consecutive lookups keep in the cache. The first version derived the range from the id's high half,
  and gained nothing for sequential ids.

Memtables become runs on a background thread. If that falls behind, the updates pay for the next flushes, as they did.

## Results

Three alternating pairs of saturated `efficiency.json` runs on 12 cores of a busy host, each with the promise check. The first pair ran with a profiler, and the others with shorter phases.
The later code also had the feed, and lacked the last row of the table of bodies and the ranges of sequential ids.

| µs per transfer | Before | After |
| --- | --- | --- |
| Compressor | 33.5; 25.1; 22.9 | none |
| Flusher | 13.7; 10.4; 9.7 | 20.0; 15.9; 13.5 |
| RocksDB | over 7.5; 4.5; 5.9 | 0.4; 0.4; 0.5 |
| **These three** | **over 54.7; 40.0; 38.5** | **20.4; 16.3; 14.0** |
| Core threads | 206; 130; 117 | 166; 113; 97 |
| Background threads, which now sort the memtables | not printed; 4.4; 4.0 | 12.1; 8.8; 7.1 |
| Servers | 498; 334; 302 | 398; 290; 247 |
| Transfers a second | 18,642; 29,170; 31,944 | 23,790; 32,565; 37,787 |

The changes were not run one by one. In the first pair's profiles, slices of the index left the core threads (445 samples), and the search of runs fell from 391 samples to 128 at a higher rate.

A transfer takes 380 bytes per replica on a busy ledger and 1,073 on a quiet one, in one run on two cores; they were 414 and 1,043. An idle ledger took 3.98 MB a day: the growth of one node's
checkpoint over 420 blocks with four ledgers, the chain's blocks included.

## Independent test

| Defect | Fix |
| --- | --- |
| The packer assumed that every entry shrinks. One with twelve unrelated numbers grows, and overflowed the buffer, which would stop the flusher at every start. Only a dishonest quorum can certify such numbers | The buffer has the worst case's size |
| A lookup took the ids of an update for unused if its header was missing as well as its results. No cause of such a loss is known | A missing header counts as damage |

Every replica runs the same packer, so a defect in it would lose all copies. The flusher now unpacks each form before it writes it, and falls back to Zstandard on a difference.
That takes 0.2 to 0.3 µs per entry in a microbenchmark, or about 2 µs per transfer on four replicas. With a defect planted in each packer, both values still read back.
`PackingRoundTripTest` derives its values from the records' shapes, and fails if a record, field or enum constant occurs in no packed form.

These found nothing, on four real nodes with quorums of 3:

- An upgrade of 30,000 transfers that were still in the replay window, followed by kills of one and of all nodes, and a wiped member's snapshots.
- Six kills of a member during its backfill, with an `archive_directory`. Its 288,000 results and their bodies then equaled a peer's, and its index found each request, credit and entry.
- A start with flipped bits in the bulk files replaces the store. A backup refuses a truncated or deleted bulk file.

A run of the upgrade at 2,000 transfers a second, beside a build, was overloaded: it missed P2 and P5, and no other promise.

## Power loss

A kill loses no written page, so the order of syncs had only been read. `PowerLossTest` preloads a library that records each sync, and opens the disk that a power loss would leave before each one:
only the synced bytes, under the synced names or the newest ones. A real file system would hide a missing sync of the directory, because ext4 commits all names together.

It found no defect, and each of four planted ones: no sync of a bulk file, none of its name, its deletion before the batch that releases it, and no sync of a recovered log. It tears no write; `WriteAheadLogTest` does.

Four real nodes with `memtable_mib` 1 then lost power together under saturating load, 8 times, which reverted bulk, archive and log files. In a second run their one disk filled up within a second, 4 times, and stayed full over a restart in 2 of those.
The wallets' histories held exactly the 407,917 and 240,482 confirmed payments, no store was replaced, and both audits passed.

## What failed, and what remains

- Varints without a loop were a wrong guess: encoding took 27 ns per entry in place of 35, but decoding 41 in place of 29, and both doubled with C1. The commit "Code index varints without a loop" has them, and the next reverts it.
- Merges take 3.6% of the servers' time, on background threads: a transfer has 20 index entries over four replicas, and each is sorted once (108 ns) and rewritten once per factor of 4 of the index's size.
  A larger fan-out would add runs to every read of a history.
- Inserts stay on the core thread, at 2% of it. A leader looks up the ids of the update that it has just appended, so it would wait for another thread.
- In `efficiency-mixed.json`, reading old entries now takes 1.2% of the servers' time, and finding them 3.3% of the core threads.
