# A diverged channel stayed open if every replica of the destination came from a snapshot

**Status:** fixed.

**Found by** an independent tester of [the first fix](voided-message-swallows-payments.md) that closed such a channel, on real processes.

**How it showed.** A ledger lost every copy of a credited debit. Before it resumed through `lost_operators`, the destination's participants were wiped in turn.
Each later payment to that destination was debited, and neither credited nor refunded. No node logged `channel_diverged`, and both ledgers were `serving`.

**Cause.** The detection needed the source's certificate in `SourceCertificates`, which no snapshot includes.

**Fix.** The ledgers [compare the channel's heads](debit-before-divergence-notice.md), which are part of the state and so of every snapshot. That entry has the cost and the limits.

**Test.** `DivergedChannelTest.destinationThatCameFromSnapshotsLosesNoDebit`.
On real processes, a payment of 100 took the payer from 10,000 to 9,899 and credited nothing. With the fix no balance changes, and `operator status` exits with 1.
