# After two declarations, a repair credited a payment whose debit was void

**Status:** fixed in format 5.

**Found by** a design review, from reading.

**How it showed.** Ledger A lost a credit that it had acknowledged, and its repair waited for headroom. The source B then lost the debit, and released its end, because A's cursor did not show the credit.
A got liquidity and repeated the credit. The amount existed twice, and B's next payment to A was debited and never credited.

**Cause.** A target stayed valid after the epoch that signed it had ended, and a replica with a verified plan asked for no other cursor.
`NetworkPropertyTest` missed it because its helper applied a new cursor before every plan, which no node did.

**Fix.** A hold stores its cursor's epoch, and `Messages` is valid only while that epoch is live. B asks for a cursor from a certified update after its declaration, and by then A can apply no outdated step.
An equal cursor of a later epoch confirms the target without a void proof, and keeps the checkpoints.

**Rejected without a build.** A could sign no cursor while it has a target. That needs no new format, but A may then finish with the old target, and B must repeat a debit whose proof no node holds.
It also makes B wait for A's liquidity.

**Cost.** A repair with a plan pauses while the peer is frozen, and for up to a block after its rotation.

**Tests.** `ChannelRepairTest.targetDoesNotOutliveALossOfThePeer`. The helper now keeps its plan like a replica, and under the rules of format 4 `NetworkPropertyTest` then fails 2 of its 60 seeds. No script shows it on real processes.
