# An equivocation convicts nobody once the committed proposal is trimmed

**Status:** fixed.

**Found by** the independent check of [trimming](../stored-records.md#when-evidence-is-trimmed), in the simulator.

**How it shows.** The operator sends a conflicting proposal to one member, which then reaches only the chain and keeps its seat. After a partition of 25 blocks the operator is convicted, and after one of 35 it is not.
The conflicting update never commits, so no money is lost.

**Cause.** The evidence is both signed proposals. Without a unanimous certificate, the other members drop the committed one's signature after 30 blocks.

**Fix.** The signature now outlives the rest of the evidence until every participant of the live epoch is known to hold the update: by a unanimous certificate, by its status, or because it leads.
That also covers an operator without a seat, to which a leading member sent the other proposal. A healthy ledger deletes both in the same tick as before, so its size is unchanged.

Keeping every signature until 30 blocks after its epoch was rejected. An epoch can last for years, and 64 bytes and a key per update would take an idle ledger from 3.5 to about 6 MB a day.
A participant that is absent, or reports a false height, causes that cost only while it stays in the epoch.

**Tests.** `TrimmedEvidenceTest.equivocatorIsConvictedAfterALongPartition` and `StoredHistoryTest.signatureStaysUntilAnOperatorWithoutASeatHasTheUpdate`.
