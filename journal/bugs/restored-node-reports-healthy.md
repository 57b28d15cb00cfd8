# A restored node was ready, and called the last copy unneeded, while it loaded its states

**Status:** fixed. No release had it. **Found by** a tester of [the loads in slices](../rollback.md#loads-in-slices), on real processes.

**How it showed.** Every node was restored from an older backup, with 100,000 wallets per ledger. While one loaded its states, `/ready` answered 200, and `operator status` exited with 0 and advised deleting `before-restore-*`, which held the last copy of a payment.

**Cause.** The status omitted a loading replica, and its readers take a node without an incomplete replica for complete.

**Fix.** A loading replica is listed as syncing, without its history.

**Test.** `StateLoadScenariosTest.statusShowsALoadingReplicaAsSyncingWithoutItsHistory`.
