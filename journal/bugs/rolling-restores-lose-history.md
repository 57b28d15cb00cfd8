# Rolling restores of old backups lost a ledger's history

**Status:** fixed.

## How it showed

It was a tester's lead from the code, and a developer repeated it on real processes. Four nodes restored backups that were 5,100 updates old, each as soon as the previous
one had regained its height, and before its `/ready` was 200. Every backfill then stopped at height 1,890, and `wallet history` exited with 1.

## Cause

A node that is over 4,096 updates behind takes a snapshot and backfills. The last node was restored before any backfill had ended. The missing updates were still in every
`before-restore-*`, which no node read, and which the command told the user to delete "once the process serves again".

## Fix

`QuarantinedStores` serves peers from those directories too, as from a damaged store. The command and the manual say to delete one only when every history is complete.

## Cost

The directory stays on the disk until the backfill ends. A replaced store of format 1 or 2 is not served.

## Test

`DamagedRowsTest.storeThatARestoreReplacedStaysReadable` failed before.
With the fix, three real nodes were restored while the fourth still lacked about 5,000 updates. Every backfill ended, and `wallet history` exited with 0.
