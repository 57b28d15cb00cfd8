# Storage

The sections from "A log of our own" on describe format 3. The earlier ones explain the group commit and the loss detection that it
kept, and the design around RocksDB's log that it replaced. Format 4 changed [the records](stored-records.md) and [the compactions](compaction.md).

## Problem

A node syncs before each signature, so syncs are on the critical path, and 400 nodes may share one
disk that gives about 20,000 syncs/s. A torn final record must need no repair, but the loss of a
synced record must be detected, since a node that forgets a vote can sign a conflicting one.

Microbenchmarks before the design, for 500 bytes:

| Method | p50 µs | CPU µs |
| --- | --- | --- |
| RocksDB synced batch | 346–383 | 120–154 |
| The same with a recycled log file | 210–224 | 73–79 |
| A pre-written file of our own | 193–213 | 70–93 |

A log of our own gains little over a recycled one, and history needs an index anyway. The options
below were compared by reasoning; only the chosen ones were built.

## Who writes

The first plan wrote one batch per loop turn on the core thread, with only the sync on another
thread. That costs a `write` call per turn, and a RocksDB write stall would block every socket.
Instead writes collect in a sorted map, and the writer thread applies and syncs the whole map in one
call. One batch is in flight while the next collects, so batches grow with load and no timer delays
a sync. Reads consult both maps first. Batches are cut only between events, which makes each event
atomic. Writes that nobody syncs leave after 1 s or 1 MiB; past 32 MiB the core thread waits.

## Torn write or corruption

| Recovery mode | Flaw |
| --- | --- |
| `AbsoluteConsistency` | A torn tail prevents the start. |
| `TolerateCorruptedTailRecords` | A truncated or deleted log passes as a torn tail, and the mode does not suit recycled logs. |
| `PointInTimeRecovery` | Silently drops everything after the first damaged record. |

We use the last, with a check of our own. After each sync the writer stores the sequence number in a
memory-mapped file, `SYNCED`, with no system call. If recovery ends below that number, synced data is
gone. The file is never synced, so after power loss it can lag by the kernel's writeback delay. Damage
within that window is left to the start-up handshake with the peers. The error names the log files
and both sequence numbers, but no byte offset.

A node moves a corrupt store aside and starts empty, which is the amnesia path that exists anyway.
The chain refuses to start, and [recovers](chain-recovery.md) from a backup and the nodes.

## Memory

Indexes and bloom filters are partitioned and live in the block cache, so memory does not grow with
history. Compression is off, because the values are mostly keys, hashes and signatures. Universal
compaction was chosen for its lower write amplification; it was not compared with leveled
compaction, and it can need twice the data size on disk.
Bodies and results are exempt from compaction: [history-index.md](history-index.md).

## Where a node's memory goes

A node's RSS rose by 40 MiB in half an hour while its live heap was flat. One of 4 nodes at 150 transfers a second, with native
memory tracking, in MiB:

| Uptime (s) | RSS | Committed heap | Anonymous memory outside the JVM | Of that, RocksDB's buffers and cache |
| --- | --- | --- | --- | --- |
| 0 | 128 | 32 | -1 | 6 |
| 181 | 155 | 32 | 25 | 21 |
| 361 | 168 | 32 | 37 | 23 |
| 588 | 172 | 38 | 35 | 13 |
| 769 | 176 | 43 | 33 | 12 |

There is no native leak. For six minutes the write buffers and the cache fill, and malloc keeps their freed blocks (a trim returned 10
MiB). The later growth is in the heap: the old generation held 34 MiB, of which 10 were live, because the serial collector expands it
instead of collecting. A node now checks every 5 to 10 minutes, and collects once the garbage outgrows its initial heap.

## Checkpoints

A checkpoint ran on the writer thread, so syncs waited up to 1.6 s for 6,000 hard links. It now has its own thread. Blob files are
still not merged. Blob garbage collection would rewrite history only in the rare compactions that touch old keys, so it bounds no count.

## The path of a sync

Median time to sync 8 rows (2 KiB), with the process on one core of a machine that was otherwise busy, in two runs:

| Path | µs |
| --- | --- |
| `fdatasync` of a pre-written file | 574, 689 |
| RocksDB, called directly | 848, 965 |
| Through the writer thread, to the callback | 816, 1,252 |
| The same while the core thread is half busy | 1,614, 1,642 |

RocksDB adds about 0.3 ms and the hand-off up to 0.3 ms. The rest is the core thread's other work, which a vote mostly needs anyway, so
reordering it was not tried. The path is unchanged.

## A log of our own

A profile of one-core nodes with tiny updates put RocksDB at a tenth of the CPU, on the path of every sync. Its blob files were one per
8 MiB and never merged. And a transfer stored 12.6 KB over all replicas.

| option | verdict |
| --- | --- |
| The log is the permanent home of updates, as in the prototype | Snapshots, index pages and state rows would stay in it as garbage, nothing could be compressed, and every block would be allocated under a sync. Not built. |
| Updates inline in RocksDB, with block compression | Compactions rewrite all history. Not built. |
| Unflushed values on the heap | They live for seconds, so all are promoted. Not built. |
| `O_DIRECT` with `O_DSYNC` | On one-core machines 0.6 to 0.85 ms a sync against 0.7 to 1.0, but every read of a recent value would go to the disk. Not built. |
| Recycled log files, and a flusher that moves updates into compressed archive files | Chosen. |

A commit is one `pwrite` and one `fdatasync`. The first two files are filled with zeros, because on those
machines a sync that appends took 1.1 to 1.6 ms. Memory holds only each unflushed key's offset and checksum. At 4 MiB the flusher sorts a
segment by ledger and height, appends headers, bodies, certificates and results to an archive file of up to 1 GiB, and writes the pointers,
the other rows and the sequence number to RocksDB in one synced batch. Only then is the file reused.

A recycled file holds old records, whose memos a client chose, so each use has a random salt in its checksums. A restart never appends to a
recovered segment, where a record behind a torn one could become valid again. A segment is synced before the next starts, so a gap is
corruption. `SYNCED` now holds this log's sequence number, which also exposes a lost suffix of RocksDB's own log.
Later it got a sync of its own (bug-j11-unsynced-marker.md), and gaps got a check (bug-missing-rocksdb-log.md).

The flusher runs at nice 5, a quarter of a contended core. The lowest priority could starve it on a saturated node, and at 16 unflushed
segments commits wait. RocksDB's flushes keep their priority for the same reason. The effect on latency was not measured by itself.

A checkpoint seals the segment and the archive file, and links the archive files. The first start on an old store copies its updates into
the archive and drops the blob files, so no read has an old path.

Three alternating runs against the parent commit, on 32 cores of a shared host. `efficiency.json` had 16 of them. Beside it ran 12 nodes
with quorums of 5 at 600 transfers a second, with C1 only and one processor reported to each JVM.

| | before | after |
| --- | --- | --- |
| Tiny updates, cores of all nodes | 6.62, 6.42, 6.20 | 6.20, 6.10, 6.00 |
| Their p50, ms | 23, 23, 22 | 19, 19, 19 |
| Their p99, ms | 48, 46, 46 | 39, 41, 40 |
| `efficiency.json`, saturated /s | 23,285; 29,193; 31,912 | 27,464; 30,146; 31,735 |
| Its server µs per transfer | 441, 385, 356 | 393, 375, 360 |
| Wall time of a run with its promise check, s | 63, 63, 63 | 73, 69, 79 |

The saturated rate did not change beyond the noise. The longer runs are probably the check reading every history, where each entry
decompressed a group of 48 KiB. Groups now have 16 KiB. A random result block of an old update still costs 19 to 37 µs of CPU, against 11 before:
it decompresses a group. On a hot ledger with a history read per transfer, reading groups was 26% of the core thread. A fifth of that opened
and closed the file, which now stays open; a microbenchmark was too noisy to show the gain.

## Bytes per transfer

The goal was to halve them, and it is **missed**: they fell by a fifth to a third. The figures are for groups of 48 KiB, and leave out
the logs, whose size is bounded.

| workload | replicas | before | after |
| --- | --- | --- | --- |
| 8 ledgers at 200 transfers a second, 109,262 transfers, one run each; before is with the old index | 6 | 9.0 KB | 5.8 KB |
| The tiny updates above | 6 | 11.2 KB | 8.8 KB |
| `efficiency.json` | 4 | 3.6 KB | 2.4 KB |

The first row ran on a busy machine, whose updates are larger than those behind the 12.6 KB. Each figure lacks the unflushed data: up to 16 MiB
a node before and 4 MiB after, which understates the second row's "before" most.

In a store of the first workload, a transfer had 4,073 bytes of bodies, 2,831 of results, 870 of headers, 807 of certificates and 961 of index
rows. The first four, 8,581 bytes, compress to:

| method | bytes |
| --- | --- |
| LZ4 in groups of about 6, 14 and 48 KB | 6,180; 5,957; 5,754 |
| LZ4 HC, level 3, 48 KB | 5,397 |
| Deflate, level 6, 48 KB | 5,297 |
| LZ4, 48 KB, keeping the certificates of every eighth height | 5,356 |

What remains is signatures, hashes and salts. Fewer certificates would lengthen the proofs of late calls for 7%, and were not built. A
halving needs a change of protocol: proofs of deliveries outside the hashed body, or fewer replicas of old history.

## Faults on real processes

Eight nodes at 600 transfers a second, with a kill, a wiped disk, a rolled-back disk, a corrupt disk and a kill of all nodes, passed the promise
check in two runs, in which the servers got 3.5 and 5.5 cores. In two more they got 2.1 and 2.6 cores of an overloaded machine, missed P2's deadline, and
broke no other promise. The last code ran only in one of those. One node's store of
137 MB was converted and indexed in 16 s on that machine.
