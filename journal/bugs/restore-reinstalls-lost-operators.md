# A restore on a new host reinstalled `lost_operators`

**Status:** fixed.

## How it showed

It was a tester's lead from the code, and a developer repeated it on real processes. A node and the chain were backed up while their configurations listed an operator as lost.
The entries were removed, and restores into empty directories brought both back without a notice. A recovery does not wait for a listed operator, so it can
[lose a payment](j7-restored-members-late-operator.md) that only that operator holds. The loss itself was not run.

## Cause

The restore installed the backup's whole configuration, although this property describes one past incident.

## Fix

`Restoration` omits the property.

## Cost

If the operator is still gone and a ledger waits for it, the administrator lists it again.

## Test

`BackupTest.restoreOnANewHostListsNoLostOperator` failed before.
