# A forced declaration voided updates that a salvage had read

**Status:** fixed.

**Found by** the [review of replaced tests](../replaced-tests.md), which restored an exact assertion.

**How it shows.** Every participant restores a backup at height 7, and the update at height 13 of 35 is damaged in every replaced store. The salvage imports the updates through 12.
`declare-lost --force` then resumed the ledger at 7. Without a salvage it did the same, although the replaced stores held every payment.

**Cause.** Logs keep [few certificates](../stored-records.md). The next one was at height 28, above the damage, so no live store could prove the updates 8 to 12.

**Fix.** During a freeze, each participant submits the last certificate of each of its replaced stores. The freeze then ends at 35, and the ledger waits for a salvage or for
[`declare-base`](../lower-base.md), which names the loss and takes a proof from a replaced store.

**What remained.** Naming every holder in `--without` still gave the base 7, and a former participant submitted nothing from its replaced stores. [A later fix](declare-base-ignores-replaced-store.md) ended both.

**Test.** `QuarantinedStoreRecoveryTest.ledgerWaitsForADamagedUpdateUntilItsLossIsForced` now requires both bases exactly, and a payment afterwards.

**Independent check.** The fix missed a last certificate of a pending epoch, which the chain accepts only after its handover. A forced declaration without a salvage then gave the base 7 again.
Participants now submit a replaced store's unrecorded handover too; `declarationWithoutASalvageKeepsAnUnrecordedHandover` failed before that.
A member that this handover removes now also lists the new epoch's start as missing without a restart, which `storeOutsideTheEpochHoldsTheLastCopy` required.
In the simulator, a voided certificate and another network's store delay no later freeze, and a salvage after the declaration resumes the ledger.
By reading: the stores are read once per block of a freeze, and opened on the core thread at most once a minute. Opening one of 192 MB took 100 to 211 ms on a loaded machine, and a read 0.1 ms. Another network's certificate is refused in each of those blocks.
