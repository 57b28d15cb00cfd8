# `declare-base` voided payments that a running node's replaced store held

**Status:** fixed

A tester's script `declare-base-ignores-replaced-store` showed it. An operator's replaced store ended at height 59, between the backups at 43 and the lost base at 61. `declare-base` named no holder, and resumed at 43.

**Cause.** Only a replaced store that reached the lost base was an obstacle, and nodes served such stores only for backfills. The base also needed a certificate.

**Fix.** Nodes serve updates, branches and snapshots from their replaced stores, and the members [select the last valid update](../declared-base-selection.md) that any node serves. Anything later that a node stores is an obstacle. `--without` now gives up only what a node does not serve.

**Test.** `OfferedUpdatesTest.lowerBaseKeepsTheUnprovenUpdateOfALiveOrReplacedStore`, `DeclaredBaseTest.searchWaitsForEveryHolder`, and `QuarantinedStoreRecoveryTest.ledgerWaitsForADamagedUpdateUntilItsLossIsForced`, which now names every holder.
