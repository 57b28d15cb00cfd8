# An update that books over about 170,000 deposits cannot be backfilled

**Status:** open.

## How it shows

An independent tester of the core and storage found it on real processes. Two of three members were down while the chain applied 190,000 deposits into their ledger, which then booked all of them in one update.
Two members then lost their disks. Their backfill stopped at that update, the holders logged `outgoing History has bytes=37470862` at every retry, and a new payment ended `unknown`.
The holders keep the whole history. With 100,000 deposits, the backfill completed.

At 50 deposits per block of 10 s, the ledger must be stalled for 9.5 hours.

## Cause

`UpdateContext.advanceChainHeight` books every vault event between two chain heights, and no limit counts their results, of about 197 bytes each.
`Archive` sends an update with its results as one message, and `PeerTransport` drops a frame above 32 MiB.

## Why it stays open

No fix was built. A limit in the state machine would change the replay of old updates, and members of 0.3.0 would compute other hashes. A complete fix has two parts, and there was no time to test either:

1. The leader advances the chain height in steps. Its updates then carry an old chain height for a while, which the expiry of requests, the deliveries and the detection of a lagging leader all read.
2. A holder sends a stored update's results in parts. That needs a new peer message, which nodes of 0.3.0 cannot decode.

A larger frame limit would only move the threshold, and would worsen [the pauses that large frames cause](bug-j40-large-peer-frame.md).

## Test

`ArchiveTest.historyOfAnUpdateWithManyDepositsFitsPeerFrames` is marked as expected to fail. It stores an update with 190,000 deposit results, and compares its history page with the frame limit.
