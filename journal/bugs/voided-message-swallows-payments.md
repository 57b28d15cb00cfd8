# After a freeze voided a processed message, new payments were debited and never credited

**Status:** fixed. A [comparison of the heads](debit-before-divergence-notice.md) has since replaced the fix below, which left two cases open, and a [repair](lost-debit-stalls-ledger.md) now reopens the channel.

**Found by** an independent tester of the operator's tools.

**How it showed.** A ledger gave up its last updates by `lost_operators`, while the destination of one of their payments was paused. Every later payment between the two was accepted. Those from the source were debited, and neither credited nor refunded. Both ledgers were `serving`.

**Cause.** The source reused the voided message's sequence number. The destination took the new message as a duplicate, and all later ones as invalid. Nothing told the source.
A voided credit whose acknowledgement had arrived breaks the channel likewise, since that acknowledgement is a voided message.

**Fix.** The destination's replicas already store each source's newest certificate. If the chain shows it void, they defer debits to the source and notify its participants, which defer theirs on the word of a majority of the members.
The check does not depend on why the freeze lost the update, so it also applies to stores that were moved out and to [lying members](liars-with-late-members.md). Only `lost_operators` is tested.
It is proposer's policy, and uses existing messages that 0.3.0 ignores. No ledger rule or stored format changed.

**Rejected without a build.** A freeze that waits for every other ledger's certificate, or a handshake on each channel after a freeze, adds an unbounded wait to ordinary freezes. The first also turns this case into a permanent stall.

**Cost.** The two ledgers never pay each other again, unless the source repeats the voided messages exactly. An intact channel can close too, if the void update only proved older messages again or the destination never included its delivery. The voided payment itself stays wrong.

**Test.** `DivergedChannelTest`. In the tester's script on real processes, the four later payments are refused with `destination_unavailable`, and no balance changes.
