# Damage after a power loss could pass as a torn tail

**Status:** fixed

**Found by** the storage design (storage.md), as a known limit.

**How it showed.** It was not shown with a real power loss. A trace of one write shows a sync of the log and none of `SYNCED`.

**Cause.** `SYNCED` was a mapped file that was never synced. After a power loss it could lag, and a damaged record past it counted as never acknowledged.

**Fix.** The marker is written and synced after the records, and before they are acknowledged.

**Test.** `StoreDamageTest.syncsTheMarkerAfterTheRecordAndBeforeTheAcknowledgement` failed before the fix.

**Cost.** A second sync per batch. The median synced write of 1 KB took 435, 354 and 616 µs before, and 630, 773 and 987 µs after: alternate runs of 1,000 writes, at a load average of 36 on 32 cores.
