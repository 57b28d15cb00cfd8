# The recovery from a damaged store cannot finish on a disk that is over half full

**Status:** open.

## How it showed

It was a tester's lead from the code, and a developer repeated it on real processes. A node served from a file system that was 60% full. After its `MANIFEST` was deleted, it logged `store_corrupt`
and began to recover. It then exited with code 70 and "No space left on device", and did so at two further starts. A node that stays down loses its ledger, and later its stake.

## Cause

The node keeps the damaged store, because it [may hold the last copy](bug-one-bad-byte-per-node-loses-history.md) of an update, and fetches a second copy beside it.

## What is fixed

The backfill no longer fills the disk. Beside a store that was moved aside, it pauses while the free space is under a reserve: a tenth of that store, the live table files, and 8 times `memtable_mib`.
The node reports `backfill_paused`, and continues by itself once it has space. Nothing is deleted.

On real processes, with a store of 230 MiB on a file system that was 65% full, the node exited with code 70 within 30 s before the change. After it, the node ran for the 90 s of the test and kept its ledger,
on which all 13 payments completed. Once the file system was grown, the backfill ended and the audit passed.

**Cost.** A member with a gap does not count towards [the majority that checks new ids](bug-payments-wait-for-backfilling-majority.md). A backfill that would just have fitted now waits too.

## Why the rest is open

The history stays incomplete until the administrator grows the disk, or moves `store-corrupt-*` to another one. The pause is now the first of [several levels](disk-space.md), so new updates no longer halt the node either.

| Option | Why it was not built |
| --- | --- |
| Delete the old store when space runs out, or on the members' word | A member does not know that its copy of an update is damaged until it reads it. |
| Free each old archive file once its rows are copied | Only the old database says which rows a file holds, and it may be the damaged part. |
| Link the old archive files into the new store | It needs that database too, and carries bad sectors into every backup. |

## Test

`DamagedHistoryIT.backfillPausesBeforeTheDiskIsFull` covers the pause. `recoveryFitsADiskThatWasThreeQuartersFull` is expected to fail. It compares the archives' sizes, which grew 1.95 times.
