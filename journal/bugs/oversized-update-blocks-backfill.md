# An update that books over about 170,000 deposits cannot be backfilled

**Status:** fixed.

## How it shows

An independent tester of the core and storage found it on real processes. Two of three members were down while the chain applied 190,000 deposits into their ledger, which then booked all of them in one update.
Two members then lost their disks. Their backfill stopped at that update, the holders logged `outgoing History has bytes=37470862` at every retry, and a new payment ended `unknown`.
The holders keep the whole history. With 100,000 deposits, the backfill completed.

At 50 deposits per block of 10 s, the ledger must be stalled for 9.5 hours.

## Cause

`UpdateContext.advanceChainHeight` books every vault event between two chain heights, and no limit counts their results, of about 197 bytes each.
`Archive` sends an update with its results as one message, and `PeerTransport` drops a frame above 32 MiB.

## Fix

A [page of history](../backfill.md) can now end after any block of 32 results, and the next request names the following block. Each block proves itself against the header, so the recipient
stores it at once, and no peer can make it collect an unbounded update in memory. Repairs use the same pages.

A limit in the state machine would have changed the replay of old updates. A larger frame limit would only have moved the threshold, and worsened [the pauses that large frames cause](j40-large-peer-frame.md).

## Tests

`ArchiveTest.historyOfAnUpdateWithManyDepositsFitsPeerFrames` copies an update with 190,000 deposit results. `partIsCompleteOnlyWithTheLastBlockAndValidOnlyInOrder` splits updates of 0 to 165 results at every block.
