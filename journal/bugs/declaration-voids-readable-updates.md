# A forced declaration voided updates that a salvage had read

**Status:** fixed.

**Found by** the [review of replaced tests](../replaced-tests.md), which restored an exact assertion.

**How it shows.** Every participant restores a backup at height 7, and the update at height 13 of 35 is damaged in every replaced store. The salvage imports the updates through 12.
`declare-lost --force` then resumed the ledger at 7. Without a salvage it did the same, although the replaced stores held every payment.

**Cause.** Logs keep [few certificates](../stored-records.md). The next one was at height 28, above the damage, so no live store could prove the updates 8 to 12.

**Fix.** During a freeze, each participant submits the last certificate of each of its replaced stores. The freeze then ends at 35, and the ledger waits for a salvage or for
[`declare-base`](../lower-base.md), which names the loss and takes a proof from a replaced store.

**What remains.** `--without` gives up an operator's live store together with its replaced ones, so naming every holder still gives the base 7. [The manual](../../docs/chain.md#lost-base) has the step that keeps 12.
A former participant submits nothing from its replaced stores.

**Test.** `QuarantinedStoreRecoveryTest.ledgerWaitsForADamagedUpdateUntilItsLossIsForced` now requires both bases exactly, and a payment afterwards.
