# `operator status` exited with 0 while `before-restore-*` held missing history

**Status:** fixed.

## How it showed

An independent tester of the operator's tools restored old backups, one node at a time. The status exited with 0 while thousands of updates were missing,
and the manual then allows deleting `before-restore-*`. No history was lost in those runs.

## Cause

[The check](status-complete-without-history.md) looked only for `store-corrupt-*`.

## Fix

It looks for both directories from which a node serves history.

## Cost

After a restore, the status exits with 1 until the backfill ends.

## Test

The `before-restore` case of `OperatorStatusIT.statusFailsWhileAQuarantinedStoreMayHoldTheLastCopy`.
