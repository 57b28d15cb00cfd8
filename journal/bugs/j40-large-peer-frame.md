# Large peer frames stop a node, and can cost it the lead

**Status:** fixed

## How it shows

A review of the server found it. Any registered key could send a frame of 32 MiB with a million list items, and the node decodes it in one step. On real processes a flood of such frames gave one event of 404 ms and no leader change.
A sender without a ledger or a seat then waits ten times as long. Frames of more items are [refused](j15-peer-flood.md).

A ledger's leader can do more, because a member also hashes and holds its proposals. In one run of 60 s, 2.5 proposals a second of 190,000 requests each gave events of up to 496 ms. The sender's own ledger froze 5 times,
and the member lost the lead of its own. It kept its ledger, but an operator that does not lead for twice `silence_blocks` loses it, so a longer flood may depose one. The 5 nodes shared 4 cores of a busy machine.

## Peers without a ledger

A peer without a ledger or a seat may send frames of 1 MiB. A longer one closes its connection at the length prefix, before any decoding. The limit stays 32 MiB for a peer that took part in a ledger while this process ran,
or that the node has asked for updates, history or a snapshot. Those requests go only to a ledger's present and former participants, so a backfill from a former member works as before.

`FetchBlocks` and `ChannelPull` permit nothing, because a false height or notice can cause them. The cost: over 1 MiB of relayed blocks or of one delivery must come from a peer that the node knows as a participant.

## Participants

A participant, or a former one, could still send such frames. No limit by type or by request excludes them: a proposal is never requested, and a valid one has up to 14 MiB.

- A worker now decodes every frame above 1 MiB and hashes its update bodies. The connection stops reading meanwhile, which keeps its order. A former participant then waits ten times as long.
- Only the types that need it may exceed 1 MiB (`LargeFrames`). A replica holds some messages whole, such as each participant's last status.
- A member's verdict is kept without its update's body, and a backfill holds 16 MiB of pages behind a missing one, where it held 24 frames.

Two operators sent a one-core node 2.5 proposals a second each, of 170,000 requests, for 25 s while it led 2,000 transfers a second. One run each, on a busy machine:

| code | leader changes | events over 100 ms | median payment | slowest |
| --- | --- | --- | --- | --- |
| before | 1 | 39 | 249 ms | 809 ms |
| after | 0 | 9 | 155 ms | 569 ms |

**Cost.** Two thread handoffs for each frame above 1 MiB. A block above 8 MiB is no longer relayed. The worker still takes a share of the cores, and its garbage causes collector pauses.

## Tests

In `PeerTransportTest`: `participantCannotHaveAMillionItemsDecodedInOneEvent`, `peerWithoutALedgerCannotHaveAMillionItemsDecodedInOneEvent`, `largeProposalsArriveHashedAndInOrder` and `formerParticipantsMaySendLargeFrames`. `PageWindowTest` covers the backfill.
