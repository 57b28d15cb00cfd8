# Payments wait while most members fetch the history

**Status:** open for ids without a recent date, and on an upgraded ledger for the first day. The [id horizon](../id-horizon.md) fixed it for the others.

## How it shows

It is the cost of the fix of [J5](j5-repeated-id.md), whose developer showed it in the simulator. While no running majority of the members holds the whole history, new requests get `UNAVAILABLE`,
also by escalation. Credits and reads go on, and nobody is accused. It takes the loss of most members' disks, or a redraw whose newcomers need longer for the copy than the 10 blocks that a handover waits.

If a failure ends that majority while a request is in flight, the update stays uncommitted and the ledger freezes. Honest members [do not report it](../member-selected-bases.md#a-member-that-backfills), so the freeze ends as usual.
It waits for the copy only if a member is missing and a report lists such an update: a false one, or one whose signer prevoted before it heard of the gap.

## Why it is not fixed

A member with a gap sees the same messages whether a minority with the history is honest and the id is new, or dishonest and the id is in the gap. It must wait in both cases or pay twice in one.

## Test

`BackfillingMembersTest.paymentWithAnUndatedIdIsDecidedWhileAMajorityBackfills` is marked as expected to fail.

## On real processes

`bin/promise-check --minutes 4` with seed 780906979, on a loaded machine with blocks of 3 s, reported 40 violations of P2's deadline on one ledger.
A freeze had seated two newcomers in a quorum of 3. Both installed a snapshot at height 5,582 within half a second, and reads were answered from then on.
The waiting requests, all with version 4 ids, were decided together 9 s later. The log had no event for the end of a backfill, so the cause is inferred.

**Independent review.** Not accepted as a limit. It assumes that a member with the history cannot prove an absence. It could, if the state committed to all ids.
