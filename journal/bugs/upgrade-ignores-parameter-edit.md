# The first start after an upgrade ignored an edit back to earlier parameters

**Status:** fixed, with the limits under Cost.

## How it showed

An independent tester of the operator's tools raised `silence_blocks` from 60 to 900 under 0.3.0, and set 60 again while the chain was stopped for the upgrade. The chain kept 900.

## Cause

Release 0.3.0 leaves no tip marker, so the start counted as a possible restore, and the file as [an old copy](chain-restore-reinstates-auditor.md).

## Fix

The first start on a store of an earlier release takes the file for an edit, unless `chain restore` marked the store, blocks are recovered, or the file would reinstate an auditor.

## Cost

A store of 0.3.0 that was copied by hand, or restored by 0.3.0, beside an older file is the same input. As in 0.3.0, its numbers revert, but no auditor returns.
If the first start ends before it signs a block, the next one is like a start after a reboot: it logs `genesis_parameters_outdated` and keeps the published values.

## Test

`ChainParametersTest.returnToEarlierValuesAtAnUpgradeIsAnEditUnlessRestored` failed before. `fileFromBeforeAnUpgradeRevertsNothing` covers the auditor.
