# A newcomer of 0.3.0 closes the connection on a silence count

**Status:** fixed.

**Found by** an independent tester of the core's fixes, with 4 of 7 nodes upgraded. An operator and one of its members were killed, and a node of 0.3.0 took the seat. It logged `peer_rejected` with `unknown tag=72`
six times in 3 blocks, and suspected running leaders of other ledgers. Those suspicions came from minorities, and no promise was seen broken. Several old newcomers at once were not tried.

**Cause.** The fix of [J39](j39-redraw-restarts-silence.md) sends a message that 0.3.0 cannot decode.

**Fix.** 0.3.0 refuses any other version, field or frame in the hello, but ignores ALPN in the TLS handshake. Upgraded nodes offer `tarnwell/3.1`, and a connection without it discards `SilenceCount`
and `RelayRedemption` before it writes them. They are the only messages that 0.3.0 lacks, and no other has a new field.

**Rejected.** Removing the message: a silent operator would keep its ledger past the deadline on any network.

**Cost.** A newcomer of 0.3.0 [times the silence from zero](silence-count-lost.md), as it does among nodes of its own release.

**Test.** `PeerTransportTest.extensionsReachOnlyPeersThatNegotiatedThem`, for both directions of the dial. It replaces a simulator test that demanded that no node gets a count, since the simulator has neither a transport nor a node of 0.3.0.
The tester's script, on a real mixed cluster, now shows no rejection.
