# The recovery from a damaged store cannot finish on a disk that is over half full

**Status:** fixed.

## How it showed

It was a tester's lead from the code, and a developer repeated it on real processes. A node served from a file system that was 60% full. After its `MANIFEST` was deleted, it logged `store_corrupt`
and began to recover. It then exited with code 70 and "No space left on device", and did so at two further starts. A node that stays down loses its ledger, and later its stake.

## Cause

The node keeps the damaged store, because it [may hold the last copy](one-bad-byte-per-node-loses-history.md) of an update, and fetches a second copy beside it.

## The pause

The backfill no longer fills the disk. Beside a store that was moved aside, it pauses while the free space is under a reserve: a tenth of that store, the live table files, and 8 times `memtable_mib`.
The node reports `backfill_paused`, and continues by itself once it has space. Nothing is deleted.

On real processes, with a store of 230 MiB on a file system that was 65% full, the node exited with code 70 within 30 s before the change. After it, the node ran for the 90 s of the test and kept its ledger,
on which all 13 payments completed. Once the file system was grown, the backfill ended and the audit passed.

**Cost.** A member with a gap does not count towards [the majority that checks new ids](payments-wait-for-backfilling-majority.md). A backfill that would just have fitted now waits too.

## Making room

The pause left the history incomplete until an administrator grew the disk. A node whose [disk level](../disk-space.md) is not normal now deletes the damaged store's archive files, ledger by ledger,
on the same evidence as [a former participant](../former-participants.md): a vote threshold has just reread its whole history, which includes that store's newest certified update.
The operator counts towards it, because the node itself may be one of only three members. So one signer fewer is certain to be honest, until the backfill has ended.

The database may be the damaged part. A file's ledger is therefore read from its first header, and the newest update from the write-ahead log. The first version stopped there, and its test on real processes
never freed an idle ledger, which had no row in that log. The node then reads all headers of the ledger's files.

| Option | Verdict |
| --- | --- |
| Delete on the members' word | First rejected, because a member did not know that its copy was damaged. Chosen now that it rereads before it signs. |
| Also delete while the disk has space | The copy is a safeguard that costs nothing then. Rejected. |
| Free each old archive file once its rows are copied | Only the old database says which rows a file holds. Rejected. |
| Link the old archive files into the new store | It needs that database too, and carries bad sectors into every backup. Rejected. |

Nothing is deleted where it may be the last copy: if damage hides the store's newest update, or the members lack that update. Files of format 3, which hold all ledgers, stay too, as does a store that a restore has replaced.
The node then stays paused, and says so.

## Tests

`DamagedHistoryIT.backfillPausesBeforeTheDiskIsFull` covers the pause, and `recoveryFitsADiskThatWasThreeQuartersFull` the deletion. `DamagedStoreSpaceTest` covers its conditions in the simulator.
