# A diverged channel stays open if every replica of the destination came from a snapshot

**Status:** open. Time ran out, and no fix was attempted.

**Found by** an independent tester of [the fix](bug-voided-message-swallows-payments.md) that closes such a channel, on real processes.

**How it shows.** A ledger loses every copy of a credited debit. Before it resumes through `lost_operators`, the destination's participants are wiped in turn.
Each later payment to that destination is debited, and neither credited nor refunded. No node logs `channel_diverged`, and both ledgers are `serving`.

**Cause.** The detection needs the source's certificate in `SourceCertificates`, which no snapshot includes. By the code, replacing the participants by rotations has the same effect.

**Options.** Send those certificates with a snapshot. Or compare a verified `ChannelHead` with the inbound head in the ledger's own state, which would lose only the first payments.

**Test.** `DivergedChannelTest.destinationThatCameFromSnapshotsLosesNoDebit`, expected to fail.
