# `lost_operators` does nothing

**Status:** fixed.

## How it showed

Two independent testers, of recorded histories and of the operator's tools, followed the remedy for [J7's wait](j7-restored-members-late-operator.md): one member of 3
was gone and another had lost its disk. The chain refused the property, the nodes ignored it, and the ledger never resumed.

## Cause

The fix of J7 was tested only in the simulator, which sets the list directly. Neither server passed it on from its configuration.

## Fix

Both servers read it. The configuration reference and the runbook describe it.

## Test

`LostOperatorIT`, on real processes. It timed out before the fix.

## Cost

None.
