# After a handover, old entries needed the chain

**Status:** fixed.

**Found by** an independent tester of the Java SDK and the command line.

**How it showed.** During a chain outage, statements, batches, refunds and repeats timed out with `epoch=1 of ledger=0 is unknown`.

**Cause.** The stored routes list only open epochs.

**Fix.** The route directory also holds the signed facts of closed epochs, which are final. Each route query fetches the newest 16 that are missing. Relaying them from the nodes was rejected, because a node keeps only a day of blocks.

**Test.** `ClientOutageTest.newProcessVerifiesAClosedEpochWhileTheChainIsDown`. It failed before the fix.

**Cost.** One query and one file per closed epoch. A client that has not reached the chain since the handover may still lack the epoch. [A later fix](batch-needs-chain-for-old-row-log.md) covers older epochs, and clients without a route directory.
