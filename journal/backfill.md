# Copying a ledger's history

## Problem

A backfill copied 6,300 transfers/s, so a month of a busy ledger took days. Both nodes decoded, hashed and encoded every result on their core threads, and the newcomer then paused 15 times as long.
One page of at most 64 updates was in flight, so a sparse history was slow too. A peer that lacked the history cost a timeout, and the first request waited for a tick.
After a freeze had seated two newcomers of three, payments once waited 9 s for 5,582 small updates.

## Design

| Step | Thread | Why |
| --- | --- | --- |
| Read the stored rows: 256 KiB per page, or up to 1 MiB more to finish an update | The holder's background threads | Nothing is decoded but the header, and nothing is hashed |
| Check bodies, result blocks, the page's hash chain and certificates; compute index entries | The newcomer's background threads | Pages are independent, so they run in parallel |
| Compare the first hash, and put the same bytes into the store | Core | One call per 32 results |
| Sort 131,072 index entries into a run, and merge runs | Background | Merges alone would have taken half the core thread at the target rate. The live index now merges there too |

`backfillHeight` advances only with a stored run, so a restart repeats at most that run's pages. Rows below it may already exist, as they could after a second snapshot.

The newcomer requests consecutive ranges, whose size follows the last page. The window grows while a page takes at most 10 ms longer than the fastest one, so neither a slow link nor a busy holder gets a queue in front of votes.
A holder without the rows says so, and the next one is asked at once. No page is stored while the flusher or the merges are behind, because a full log would block the commits.

A node with one core and a load over 10%, or more cores and a load over 70%, handles one page at a time, and pauses 15 times as long as each takes. A newcomer does not pause while requests wait for a majority with the history.

The simulator runs a background task at once, on the disk's tolerant view, and delivers its result 2 ms later.

## Options that were not built

| Option | Reason |
| --- | --- |
| Copy the archive files | The newcomer must decompress and hash them anyway, and a peer would choose its stored groups. It would save the compression, about a sixth of the processor time. |
| Copy the index | It cannot be verified without building it, and its hashes have a secret seed. |
| `SCHED_IDLE` for the threads | One that is preempted while it holds a lock, or before a safepoint, stops the core thread. They run at nice 5, like the flusher. |
| Split a large update into opaque parts | The recipient would hold unverified bytes without a bound. |

## Measurements

`tarnwell-lab backfill --rate 1000` on an idle machine with 32 cores and one disk for all four nodes, in alternating runs. The histories had 1.5 to 2 million transfers, in updates of about 1,000.

| Code | Transfers/s | p99 during the copy, over that before it |
| --- | --- | --- |
| Before, for 22 s | 3,900; 6,400; not measurable | 3.30; 3.15; 1.45 |
| Background threads and a window, for 22 s | 72,000; 77,000; 60,000 | 1.73; 1.60; 1.28 |
| The same, to the end | 61,000; 68,000; 77,000 | 1.57; 1.62; 1.70 |
| And a page finishes its update, with two compressing threads | 108,000; 103,000; 114,000 | 1.64; 1.84; 1.82 |

An unfinished copy is estimated from the store's size, whose noise exceeded the old code's progress in one run. In the last row the p99 rose from 16 to 19 ms to 29 to 33 ms, and the median from 9 to 15 ms.
**The rate meets the target of 100,000, and the p99 misses that of 1.5 times.** With all processes on four busy cores, the earlier code reached 44,000 to 67,000/s at 2.1 to 3.3 times.

The first guess for the limit at 70,000 was the flusher, whose compression took half a core. Timing the backfill's states showed that it waited for the store for 16 ms of 35 s, and otherwise mostly for the next page:
an update of 600 KB took three round trips. The two changes of the last row were not measured separately.

Compression of 160 MB of a dense archive, with a new context per group:

| Level | Groups: MB; ms | Bodies with a dictionary: MB; ms |
| --- | --- | --- |
| 3 | 43.3; 490 | 19.4; 630 |
| 2 | 43.4; 380 | 21.3; 400 |
| 1 | 43.4; 360 | 27.6; 240 |

## Next steps

- The median rises as much as the tail, which points to the syncs; that was not traced. The copied rows pass through the write-ahead log, so a vote's sync waits for up to a megabyte of them.
  They need no log, because a restart refetches everything above `backfillHeight`. Writing them straight to the archive would also halve the disk's traffic.
- The newcomer collected its young generation seven times a second, for 2 to 15 ms each.
- A one-core node counts the backfill's own work as load, so it copies slowly even when idle. One with a contended core did not finish 6 million transfers in 5 minutes. Its rate and p99 were not measured.
- Sparse histories were not timed on real processes.
