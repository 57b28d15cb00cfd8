# A leader's flood of proposals deposed another ledger's operator

**Status:** fixed

## How it showed

A review of the server listed floods by an operator or member as open, and the documents did not promise service under them.

On real processes a participant's flood of forged announcements, `FetchBlocks` or 32 MB frames deposed nobody: one sender for 14 blocks at `silence_blocks` 4, and two for 22 blocks.
Two other inputs did harm.

| Input | Effect |
| --- | --- |
| Frames of 4 million list items | Each stopped the receiver for 1 s or more, and leaders changed. |
| 100 proposals a second from the leader of ledger 0 to one member, each with 4,096 forged requests and an unknown parent | After 42 s that member was accused of silence and lost its own ledger. Three more ledgers froze twice. The sender was not convicted. |
| 2.5 such proposals a second with 190,000 requests each, after only their number was bounded | That member lost its ledger too. Its events took up to 1.5 s. |

The last two are one run of 60 s each with 5 operators on 4 cores, blocks of 2 s and `silence_blocks` 4. The build had a patch that made operator 0 send the flood.

## Cause

The transport [shares the core thread's time](../peer-budgets.md#floods-by-a-participant) among peers, but it charges only the event of a message, and cannot interrupt that.
A proposal costs one signature check in its event, and starts thousands that run later. The replica bounds the proposals that it holds by dropping them, but their checks kept running and kept
the decoded update in memory. So the verifier's queue and the heap grew without a bound.

## Fix

- A frame may hold 1,048,576 list items. A larger one closes its connection.
- A replica has at most 12 updates at the verifier, including those that it has dropped, and adds none beyond 16 MiB. Any other waits for its certificate, or until it follows the head and a check has ended.
- The limit of 32 MiB for the updates that a replica holds no longer exempts the first 6.

The other work that a peer's message defers was read, and has a bound: deliveries are checked one batch at a time, a claim of an invalid delivery once per peer and heartbeat, and requests have a budget.

With the fix, the run with 4,096 requests ended with every ledger serving in its first epoch, without an accusation. There were two leader changes.
In the run with 190,000 nobody lost a ledger, but the member lost its lead: [large frames remain open](j40-large-peer-frame.md).
A rate limit per peer stays rejected, since a busy leader rightly takes most of a member's time.

## Cost

An honest leader has at most 12 updates in flight, so only a member that its quorum has left behind can reach the limit. It then checks the rest one at a time, unless they are certified first.

A member that holds over 32 MiB of waiting updates drops them sooner, and fetches them again. A flood still takes idle time, and forfeits no stake.

## Tests

`FloodScenariosTest.proposalsOfAnotherLedgersLeaderQueueBoundedChecks` queued 1,229,100 checks before the fix, and `largeProposalsAreHeldAndCheckedWithinAByteLimit` covers the bytes. `PeerTransportTest.frameWithMoreItemsThanAnyValidMessageResetsItsSender` covers the frames.
