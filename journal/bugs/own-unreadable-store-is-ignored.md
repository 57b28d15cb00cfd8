# The chain ignored its own unreadable store beside restored nodes

**Status:** fixed.

**Found by** an independent tester of the chain's recovery.

**How it showed.** The nodes restored backups that were newer than the chain's, on empty disks. The chain was restored in place over a damaged store, and signed a second branch without a wait.

**Cause.** The chain ignored its replaced stores if a node's live store held its newest block. A restored node satisfies that without having seen the chain's tip.

**Fix.** The exception is deleted.

**Cost.** After every restore over a store whose end is unreadable, the administrator must repair that store or move it away, and restart the chain, even if the nodes are current.

**Test.** `ChainRecoveryTest.waitsForItsOwnUnreadableStoreAlthoughALiveStoreHoldsItsNewestBlock` failed before the fix.
