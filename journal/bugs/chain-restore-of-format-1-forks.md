# A chain restored from its pre-upgrade backup signed a second branch

**Status:** fixed.

**Found by** an independent tester of the operator's tools. With the nodes down, a chain restored from a backup of release 0.1.0 data
was ready at once and signed other blocks at published heights. A paid withdrawal vanished.

**Cause.** A store of format 1 does not record its files, and the chain presumed such a store to be the original.

**Fix.** The presumption is deleted with the whole comparison of files: a store is current only if the host's tip marker names its
newest block (bug-j10-chain-rollback.md). A marker written by the restore command was rejected, because `cp` does not write one.

**Test.** Nothing in the decision depends on the store's format now, so `ChainRecoveryTest` covers it. The tester's script failed before and passes.

**Cost.** The first start after an upgrade waits for every participant, because earlier releases leave no marker.
