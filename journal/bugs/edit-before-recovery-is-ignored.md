# A restored chain ignored an edit of its genesis file

**Status:** fixed.

## How it showed

It was a lead from reading the code, and a developer repeated it on real processes. `silence_blocks` changed after a backup. The backup was restored, and an auditor
was removed from its `genesis.json` before the start. The auditor still read every ledger, also after another restart. Without the earlier change it was revoked.

## Cause

To keep [an old file from reverting a change](chain-restore-reverts-parameters.md), the chain marked the whole file as processed when it recovered a block with parameters.

## Fix

`ParameterEdits` does so only if the file equals the store's version or that block's. In any other file, a value is an edit unless one of those versions has it,
and every auditor that the file omits is revoked.

## Cost

An edited old file also revokes an auditor that was added after the backup, because its omission may be deliberate. An edit that returns a value, or the whole file, to
one of those versions is the same input as an old copy, so it is still only logged as `genesis_parameters_outdated`.

## Test

`ChainParametersTest.editBeforeTheRecoveryIsPublished`, `revocationBeforeTheRecoveryIsPublished` and the edited case of `supersededValuesOfARecoveredBlockAreNoEdit` failed before.
