# Large peer frames stop a node, and can cost it the lead

**Status:** open

## How it shows

A review of the server found it. Any registered key may send a frame of 32 MiB with a million list items, and the node decodes it in one step. On real processes a flood of such frames gave one event of 404 ms and no leader change.
A sender without a ledger or a seat then waits ten times as long. Frames of more items are [refused](bug-j15-peer-flood.md).

A ledger's leader can do more, because a member also hashes and holds its proposals. In one run of 60 s, 2.5 proposals a second of 190,000 requests each gave events of up to 496 ms. The sender's own ledger froze 5 times,
and the member lost the lead of its own. It kept its ledger, but an operator that does not lead for twice `silence_blocks` loses it, so a longer flood may depose one. The 5 nodes shared 4 cores of a busy machine.

## Why it is not fixed

The limit is one for all types of message and all senders, because `History` and `Updates` are rightly large, and a former member without a seat must be able to send them. A limit for each type would help
against this frame only: the sender would fill a `History` instead. A fix needs decoding that can be interrupted, or large frames only in answer to a request, which the transport does not know about. Neither was built.

## Test

`PeerTransportTest.peerWithoutALedgerCannotHaveAMillionItemsDecodedInOneEvent` is marked as expected to fail.
