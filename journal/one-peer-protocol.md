# One peer protocol

## Problem

The fixes after 0.3.0 could not change the format, and had to work beside nodes of 0.3.0. Peers inferred each other's release from ALPN, the transport
dropped messages that an old node could not decode, and five classes behaved differently towards such a peer. One sent heartbeats that falsely claimed an
intact state. Another counted an old member as a matching channel head, which lost payments ([debit-before-divergence-notice](bugs/debit-before-divergence-notice.md)).
Two more known issues existed only during a rolling upgrade.

## Options

| Option | Result |
| --- | --- |
| Negotiate each new message, as before | Format 4's commit rule needs echoes and acknowledgements from the members, so a mixed quorum would need both commit rules and a proof for their combination. Not built |
| One version, and a stop of the whole network for the upgrade | Chosen. `Hello.VERSION` is 4, and a node refuses any other with both numbers in its log |

The cost is one outage at the upgrade. Stored data is unaffected: its migrations and replay rules stay.

## Also deleted

- The explicit account in a route, whose only purpose was that clients of 0.1.0 fail to decode it ([outdated clients](outdated-clients.md)). The changelog now tells their users to upgrade.
- The Java SDK's query before a deposit with a chosen id, which detected a chain of 0.3.0.

The tests of mixed releases went with the code. Their triggers cannot occur, because the handshake fails; `PeerTransportTest` covers that.
