# Copying a ledger's history

## Problem

A backfill copied 6,300 transfers/s, so a month of a busy ledger took days. Both nodes decoded, hashed and encoded every result on their core threads, and the newcomer then paused 15 times as long.
One page of at most 64 updates was in flight, so a sparse history was slow too. A peer that lacked the history cost a timeout, and the first request waited for a tick.
After a freeze had seated two newcomers of three, payments once waited 9 s for 5,582 small updates.

## Design

| Step | Thread | Why |
| --- | --- | --- |
| Read the stored rows, 256 KiB per page | The holder's background threads | Nothing is decoded but the header, and nothing is hashed |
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

A first version copied 1.5 million transfers at 63,000 to 67,000/s, with five processes on four busy cores. The newcomer used 1.8 of them.
