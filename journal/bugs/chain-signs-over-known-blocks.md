# The chain signed second blocks although its host showed later ones

**Status:** fixed. **Found by** a tester's script `chain-signs-over-known-blocks`: after a restore, one flipped bit in the journal, or a lost journal without a reboot, voided a confirmed order.

**Cause.** The reader stopped at the first damaged frame. The tip marker's height only selected the wait for all nodes, after which the chain signed.

**Fix.** The reader searches for the next intact frame, and takes its height from the signed record. The marker's height counts as a known block, so the chain never signs below it.
A marker that another store directory wrote counts only after a restore, because copies of one test network share a marker.

**Cost.** To roll a whole network back on one host without a reboot, delete the marker, which the error names.

**Tests.** `FileJournalTest.damagedFrameHidesNoLaterBlock`, `ChainRecoveryTest.rollbackOfStoreAndJournalWithoutARebootNeverSigns`.
