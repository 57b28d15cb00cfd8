# A damaged store from a finished restore stopped the chain after a later reboot

**Status:** fixed.

**Found by** an independent tester of the chain's recovery.

**How it showed.** The chain was restored over a damaged store and signed at once. After a later reboot, with the nodes one block behind, it waited for the repair of that store.

**Cause.** The wait depended on the nodes' heights, so a restore could finish with the damaged store in the data directory.

**Fix.** The restore itself [now waits](own-unreadable-store-is-ignored.md) until that store is repaired or removed, so no finished restore leaves one behind.

**Rejected.** Recording in the live store that the chain has signed since: a backup or a rolled-back disk would carry the record too.

**Cost.** A replaced store that an earlier release left unreadable, or that is damaged later, still stops the chain at its upgrade or next reboot, until it is moved away. `/ready` says so.

**Test.** `ChainRecoveryTest.waitsForItsOwnUnreadableStoreAlthoughALiveStoreHoldsItsNewestBlock` failed before the fix, and also covers the removal.
