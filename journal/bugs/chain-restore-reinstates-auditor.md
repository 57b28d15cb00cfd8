# A restore beside an older genesis file still reinstated a revoked auditor

**Status:** fixed.

## How it showed

An independent tester of the operator's tools restored two backups in a row on a standby host, so a newer store stood beside an older `genesis.json`.
Despite [the first fix](chain-restore-reverts-parameters.md), the chain published the old parameters if it restarted before its first block,
or if the revocation had been made under 0.3.0. A developer repeated it on the chain's own host, with a second backup that ended with the last published block. That backup alone reinstated nothing.

## Cause

- A start wrote the tip marker, but only a block marked the file as processed. A start between the two counted as current, and took the file for an edit.
- The list of the file's versions began at the upgrade.
- A restored store that matched the host's tip marker counted as current.

## Fix

- While the file is unprocessed, a start that is not current leaves the marker to its first block. Marking the file as processed at the start would instead lose an edit that no block has published.
- A store without the list takes it from its blocks.
- `chain restore` writes the file `restored` into the data directory, and a start that finds it erases the tip marker.

## Cost

The first start after the upgrade reads every block once. A restart within the first block after a reboot, with an edited file, waits for every participant again.

A restored chain waits for every participant also if its backup ends with the last published block.

## Test

`ChainParametersTest.restartBeforeTheFirstBlockRevertsNothing`, `fileFromBeforeAnUpgradeRevertsNothing` and `restoreOfTheNewestBlockBesideAnOlderFileRevertsNothing` failed before.
