# The chain's memory and a former member's disk only grow

**Status:** open

## How it shows

The documents named both as limits.

- The chain keeps every epoch, applied order and paid withdrawal in memory and in its snapshot.
- A node keeps the log and the snapshot of each ledger that it has left.

No soak test has shown flat memory, of the chain or of a node.

## Why it is not fixed

Each record backs another promise, and nothing was built to replace it.

| Record | Needed for |
| --- | --- |
| Applied orders | An order's id applies once, however late it is signed again. |
| Paid withdrawals | A withdrawal can be proven at any age, and is paid once. |
| Epochs | Receipts of any age can be verified. |
| A former member's log | It may be the last copy, if the quorum later loses disks. Deleting it on the members' word would trade disk space for history. |

The chain's records could move to an index on disk. That changes its snapshot and its recovery, and would leave the disk growing.

## Test

`ResourceUseTest.stateStopsGrowingUnderAConstantLoad` and `FormerMemberDiskTest.formerMemberDeletesALogThatTheQuorumHolds` are marked as expected to fail.
