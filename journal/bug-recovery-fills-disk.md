# The recovery from a damaged store fills a disk that is over half full

**Status:** open.

## How it showed

It was a tester's lead from the code, and a developer repeated it on real processes. A node served from a file system that was 60% full. After its `MANIFEST` was deleted, it logged `store_corrupt`
and began to recover. It then exited with code 70 and "No space left on device", and did so at two further starts. A node that stays down loses its ledger, and later its stake.

## Cause

The node keeps the damaged store, because it [may hold the last copy](bug-one-bad-byte-per-node-loses-history.md) of an update, and fetches a second copy beside it.

## Why it is open

Deleting the old store when space runs out would trade an outage for lost history. A safe fix moves the intact rows into the new store and frees each archive file in turn, across crashes.
It was not attempted: time ran out. The administrator can grow the disk, or move `store-corrupt-*` to another one.

## Test

`DamagedHistoryIT.recoveryFitsADiskThatWasThreeQuartersFull` is expected to fail. It compares the archives' sizes, which grew 1.95 times.
