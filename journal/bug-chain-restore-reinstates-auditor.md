# A restore beside an older genesis file still reinstated a revoked auditor

**Status:** fixed, with the limit under Cost.

## How it showed

An independent tester of the operator's tools restored two backups in a row on a standby host, so a newer store stood beside an older `genesis.json`.
Despite [the first fix](bug-chain-restore-reverts-parameters.md), the chain published the old parameters if it restarted before its first block,
or if the revocation had been made under 0.3.0.

## Cause

- A start wrote the tip marker, but only a block marked the file as processed. A start between the two counted as current, and took the file for an edit.
- The list of the file's versions began at the upgrade.

## Fix

- While the file is unprocessed, a start that is not current leaves the marker to its first block. Marking the file as processed at the start would instead lose an edit that no block has published.
- A store without the list takes it from its blocks.

## Cost

The first start after the upgrade reads every block once. A restart within the first block after a reboot, with an edited file, waits for every participant again.

The tip marker belongs to the host. So if the two restores happen on the chain's own host, without a reboot, and the second backup ends with the last published block,
the old file still counts as an edit. That follows from the code and was not run.

## Test

`ChainParametersTest.restartBeforeTheFirstBlockRevertsNothing` and `fileFromBeforeAnUpgradeRevertsNothing` failed before.
