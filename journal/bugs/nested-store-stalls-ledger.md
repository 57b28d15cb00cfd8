# A store in an otherwise empty `store-corrupt-1` stalled every ledger

**Status:** fixed.

**Found by** an independent tester of the storage fixes.

**How it showed.** All nodes ran `mv store store-corrupt-1/`, and on one that directory existed and was empty. The members logged `recovery_waiting` for that node without end.

**Cause.** The node took the outer directory for an unreadable store.

**Fix.** It skips a directory that holds only the nested store, and at most a `lost+found`, as a mount point does. A directory with only a `lost+found` counts as unreadable unless [that is empty](emptied-mount-point-blocks-chain.md), because `fsck` may have moved a store there.

**Failed attempts.** None.

**Cost.** None.

**Test.** `QuarantinedStoreTest.omitsADirectoryThatHoldsOnlyANestedStore` and `omitsAMountPointThatHoldsOnlyANestedStore`.
