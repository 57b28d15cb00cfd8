# An equivocation convicts nobody once the committed proposal is trimmed

**Status:** open.

**Found by** the independent check of [trimming](stored-records.md#when-evidence-is-trimmed), in the simulator.

**How it shows.** The operator sends a conflicting proposal to one member, which then reaches only the chain and keeps its seat. After a partition of 25 blocks the operator is convicted, and after one of 35 it is not.
The conflicting update never commits, so no money is lost.

**Cause.** The evidence is both signed proposals. Without a unanimous certificate, the other members drop the committed one's signature after 30 blocks.

**A possible fix**, not attempted. Keep the signature, 64 bytes per update, until a unanimous certificate or 30 blocks after the epoch's end. The rest of the evidence can still be trimmed.

**Test.** `TrimmedEvidenceTest.equivocatorIsConvictedAfterALongPartition` is marked as expected to fail. `equivocatorIsConvictedAfterAShortPartition` is its control.
