# Storage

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
