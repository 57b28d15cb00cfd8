# An emptied mount point stopped a restored chain

**Status:** fixed.

**Found by** an independent tester of [the fix for nested stores](nested-store-stalls-ledger.md).

**How it showed.** A node's `store-corrupt-1` was the root of a file system, and its store had been deleted. A restored chain waited for that node's blocks.

**Cause.** The remaining `lost+found` made the directory count as an unreadable store.

**Fix.** A directory with only an empty `lost+found` counts as empty.

**Failed attempts.** None.

**Cost.** None. A `lost+found` that has entries, or that the node's user cannot list, still causes the wait, because `fsck` may have moved a store there. Only root can list it by default, so delete it with the store.

**Tests.** `QuarantinedStoreTest.omitsAnEmptyMountPoint` and `filesInLostAndFoundCountAsAnUnreadableStore`.
