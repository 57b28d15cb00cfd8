# A former member's disk only grew

**Status:** fixed

## How it shows

The documents named both as limits.

- The chain kept every epoch, applied order and paid withdrawal in memory and in its snapshot. They are now [on its disk](../chain-archive.md).
- A node kept the log and the snapshot of each ledger that it had left. It now [deletes them](../former-participants.md) once the members have verified their copies.

`benchmarks/chain-age` [measures](../../docs/storage.md#measurements) the memory of the chain, and of a node that follows it.

## Why it stayed open for long

Each record backs another promise.

| Record | Needed for |
| --- | --- |
| Applied orders | An order's id applies once, however late it is signed again. |
| Paid withdrawals | A withdrawal can be proven at any age, and is paid once. |
| Epochs | Receipts of any age can be verified. |
| A former member's log | It may be the last copy, if the quorum later loses disks. Deleting it on the members' word would trade disk space for history. |

Smaller deletions were considered, and none is safe:

| Deletion | What it would break |
| --- | --- |
| An applied order, after its expiry | A command that is repeated with the same id signs a new expiry, and would pay twice. |
| The paid withdrawals of a retired epoch | A later certificate or a majority's approval proves the same entry, which would be paid twice. |
| A former member's log, once a majority says that it holds the history | That answer means only that no height was skipped. A member finds [a damaged update](one-bad-byte-per-node-loses-history.md) only when it reads it, and [restores](rolling-restores-lose-history.md) can remove the history afterwards. Backfills ask the former members in both cases. |
| Only a former member's snapshot | There is one per ledger, so the disk would grow all the same. |

## Test

`ResourceUseTest.stateStopsGrowingUnderAConstantLoad` and `FormerMemberDiskTest` pass.
