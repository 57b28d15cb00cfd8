# Copying a ledger's history

## Problem

A backfill copied 6,300 transfers/s, so a month of a busy ledger took days. Both nodes decoded, hashed and encoded every result on their core threads, and the newcomer then paused 15 times as long.
One page of at most 64 updates was in flight, so a sparse history was slow too. A peer that lacked the history cost a timeout, and the first request waited for a tick.
After a freeze had seated two newcomers of three, payments once waited 9 s for 5,582 small updates.

## Design

| Step | Thread | Why |
| --- | --- | --- |
| Read the stored rows: 256 KiB per page, or a part of that size of a larger update | The holder's background threads | Nothing is decoded but the header, and nothing is hashed |
| Check bodies, result blocks, the page's hash chain and certificates; compute index entries | The newcomer's background threads | Pages are independent, so they run in parallel |
| Compare the first hash, and put the same bytes into the store | Core | One call per 32 results |
| Sort 131,072 index entries into a run, and merge runs | Background | Merges alone would have taken half the core thread at the target rate. The live index now merges there too |

`backfillHeight` advances only with a stored run, so a restart repeats at most that run's pages. Rows below it may already exist, as they could after a second snapshot.

The newcomer requests consecutive ranges, whose size follows the last page. The window grows while a page takes at most 10 ms longer than the fastest one, so neither a slow link nor a busy holder gets a queue in front of votes.
A holder without the rows says so, and the next one is asked at once. No page is stored while the flusher or the merges are behind, because a full log would block the commits.

A node with one core and a load over 10%, or more cores and a load over 70%, handles one page at a time, and [pauses](#one-core) after each. A newcomer does not pause while requests wait for a majority with the history.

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

## Rows outside the log

The median had risen as much as the tail, which pointed to the syncs: a vote's sync waited for up to a megabyte of copied rows. Those rows need no log, because a restart refetches everything above `backfillHeight`.
They now wait in buffers of 2 MiB, which the flusher writes to the archive. Three rules keep them in order with logged writes:

- A buffer is flushed only after the earlier records are synced. Otherwise a crash could keep the rows, and lose the truncation that made room for them.
- A row whose key is in an unflushed segment is logged, or that older write would later replace it.
- `backfillHeight` follows only once the buffers of its run are flushed.

The simulated disk loses unflushed rows in every crash. These runs had 12 cores of a busy host, and were not alternating:

| Code | Transfers/s | p50 before; during, ms | p99 during the copy, over that before it |
| --- | --- | --- | --- |
| With [packed updates](store-cpu.md) | 121,000; 111,000 | 7.7; 9.6 and 7.2; 10.4 | 1.84; 2.29 |
| And rows outside the log | 144,000; 140,000; 117,000 | 6.0; 7.1 and 6.4; 7.8 and 8.6; 9.4 | 1.52; 1.73; 1.24 |

**Two of three runs still miss 1.5 times**, with a p99 that is 4 to 8 ms higher. The next guess, collections, was wrong here: the newcomer paused for 2 to 3 ms twice a second.
Syncs are no longer the cause either. In the last run about 1% of the newcomer's took over 5 ms, before and during the copy. What remains was not traced; pages share the votes' connection and socket thread.

## One core

A one-core node paused 15 times as long as it worked once its load passed 10%, which the backfill itself causes. It did not finish 6 million transfers in 5 minutes.
Below a load of 70% it now works for the square of the idle share, which is half of the time at a load of 30%.
With every node on one core and 300 payments a second, one run copied 15,500 transfers/s at 1.52 times the p99. Six million would take 6.5 minutes. The earlier rule was not run in that set-up.

## Pages in front of votes

A temporary trace of core events, syncs, collections and messages showed three causes of the remaining rise.

1. The benchmark itself. It asked the newcomer for its status 20 times a second, only during the copy, and each call took the core thread for 1.3 to 6 ms. It now reads the node's log.
2. A page of about 850 KB took 2.5 ms from its sender's core thread to its recipient's, and the proposals and votes behind it waited, on the link and on the recipient's socket thread.
3. The newcomer's collections, of 2 to 8 ms about twice a second, and its flusher's 40 syncs a second. These remain.

On a tmpfs, which removes the disk; one run each:

| Parts of | Transfers/s | p99 of a proposal's and a vote's way to the newcomer, ms | p99 before; during, ms |
| --- | --- | --- | --- |
| 1 MiB | 109,000 | 3.1; 3.6 | 10.9; 15.9 |
| 256 KiB | 164,000 | 1.4; 2.1 | 8.8; 10.2 |
| 128 KiB | 71,000 | | 11.6; 17.2 |

The host was faster during the second run, as its baseline shows. An earlier run of the first row had 2.12 times. Parts had been small before, and slow, because only 6 pages could wait for the store.
That limit is now 4 MiB, so the parts of several updates are in flight together. A repair requests an update's next part at once, and not at the next tick.

The first version (`05c6c22a`) also shrank the window at 2 ms of queueing in place of 10. That was wrong. Alternating runs on 12 cores of a quiet machine with slower syncs, of 2.5 million transfers:

| Code | Transfers/s | p99 during the copy, over that before it |
| --- | --- | --- |
| Parts of 1 MiB, without the status calls | 145,000; 110,000; 120,000 | 1.63; 1.64; 1.62 |
| Parts of 256 KiB, and 2 ms | 79,000; 80,000; 81,000 | 2.03; 1.35; 1.42 |

The likely cause is that a full page alone takes 2 ms longer than the smallest one, which keeps the window at 1. `830dc92e` restores the 10 ms, and spreads the requests evenly at 76 MB/s instead.
Its runs had 12 cores of a busy host, and a disk that other jobs used:

| Transfers/s | p99 before; during, ms | Ratio |
| --- | --- | --- |
| 128,000 | 12.6; 16.8 | 1.33 |
| 126,000 | 12.1; 29.4 | 2.44 |
| 111,000 | 99.8; 157.9 | 1.58 |
| 124,000 | 52.7; 50.8 | 0.96 |
| 116,000 | 57.9; 25.3 | 0.44 |
| 101,000 | 32.6; 50.0 | 1.54 |
| 116,000 | 16.5; 31.4 | 1.91 |
| 119,000 | 20.5; 30.6 | 1.49 |
| 84,000 | 74.6; 105.5 | 1.42 |

The baselines vary more than the effect, so **these runs do not confirm 1.5 times**. Two more ran while the host was so starved that a flush to a tmpfs took up to 0.8 s: 47,000 and 55,000 transfers/s, at 0.70 and 9.43 times.
Unlogged buffers of 8 MiB in place of 2 changed nothing: 124,000/s at 1.34 times, right after the first row.

Three alternating pairs on 12 cores of a quiet machine, with `--transfers 2500000`, **meet both targets**. Every run copied the whole history.

| Code | Transfers/s | p99 before and during, ms | Ratio | Seconds that the cores waited for their host |
| --- | --- | --- | --- | --- |
| Parts of 1 MiB (`b69d4396`) | 124,689; 109,385; 122,438 | 17.8 and 33.3; 90.9 and 184.3; 22.2 and 34.7 | 1.87; 2.03; 1.57 | 1; 40; 18 |
| Parts of 256 KiB at 76 MB/s (`e3bea540`) | 115,543; 115,930; 113,324 | 16.8 and 21.2; 21.1 and 25.6; 19.1 and 25.2 | 1.26; 1.21; 1.32 | Under 1 each |

The host delayed two runs of the older code, but its undelayed one agrees with the earlier 1.62 to 1.64 in missing the target.

## Next steps

- The index's pages still pass through the log, so a sixth of the newcomer's syncs carry over 100 KB, and take 1.3 ms in place of 0.6.
- The newcomer allocates about 8 KB per transfer, as estimated from its collections.
- Sparse histories were not timed on real processes.
