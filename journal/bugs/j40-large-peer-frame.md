# Large peer frames stop a node, and can cost it the lead

**Status:** open

## How it shows

A review of the server found it. Any registered key could send a frame of 32 MiB with a million list items, and the node decodes it in one step. On real processes a flood of such frames gave one event of 404 ms and no leader change.
A sender without a ledger or a seat then waits ten times as long. Frames of more items are [refused](j15-peer-flood.md).

A ledger's leader can do more, because a member also hashes and holds its proposals. In one run of 60 s, 2.5 proposals a second of 190,000 requests each gave events of up to 496 ms. The sender's own ledger froze 5 times,
and the member lost the lead of its own. It kept its ledger, but an operator that does not lead for twice `silence_blocks` loses it, so a longer flood may depose one. The 5 nodes shared 4 cores of a busy machine.

## What is fixed

A peer without a ledger or a seat may send frames of 1 MiB. A longer one closes its connection at the length prefix, before any decoding. The limit stays 32 MiB for a peer that took part in a ledger while this process ran,
or that the node has asked for updates, history or a snapshot. Those requests go only to a ledger's present and former participants, so a backfill from a former member works as before.

`FetchBlocks` and `ChannelPull` permit nothing, because a false height or notice can cause them. The cost: over 1 MiB of relayed blocks or of one delivery must come from a peer that the node knows as a participant.

## Why the rest is not fixed

A participant, or a former one, can still send such frames. These options were checked against the limits in the code, and none was built.

| Option | Why it fails |
| --- | --- |
| Large frames only in answer to a request | A proposal is never requested, and a valid one has up to 12 MiB. A leader can also cause a `FetchUpdates` by claiming a height. |
| A byte or item limit for each type | 12 MiB hold about 70,000 of the flood's requests, and the limits of a valid update allow more list items than that, as hashes in its deliveries. The sender would send three frames for one. |
| Drop a proposal of over 4,096 entries before hashing it | It is decoded by then. It is also evidence of fraud, which a member of an earlier release passes on in its verdict. |

A fix needs decoding and hashing that can be interrupted, or that run on another thread. There was no time to test that.

## Tests

`PeerTransportTest.participantCannotHaveAMillionItemsDecodedInOneEvent` is marked as expected to fail. `peerWithoutALedgerCannotHaveAMillionItemsDecodedInOneEvent` and `formerParticipantsMaySendLargeFrames` cover the fixed part.
