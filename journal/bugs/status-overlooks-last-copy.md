# `operator status` allowed deleting a store that held the last copy

**Status:** fixed.

**Found by** a developer, who tried a lead from the code on real processes.

**How it showed.** The status exited with 0 in three cases, and the manual then allows deleting the store that was moved aside.

| Case | Cause |
| --- | --- |
| A former operator restored an old backup while all its peers were down. Its history showed as `complete` at height 72, and `before-restore-*` held over 188 updates. | The node read only the database of such a store. The newest writes, normally up to 4 MiB, are only in its write-ahead log, so peers were not served them either. The earlier test took a checkpoint first. |
| A former operator's store lost `CURRENT` while all its peers were down. No ledger was listed. | An unreadable store counted as empty. |
| Every node restored an old backup at once. 100 payments were then only in `before-restore-*`. | A current replica was compared only with its peers. |

**Fix.** `QuarantinedStore` reads the intact records of the write-ahead log too, even if the database does not open. Beside such a store, every ledger in which the chain shows the node as a past participant is listed as `former`
until a majority of its members holds the history. An operator's, member's or newcomer's history is `complete` only if its log has certified the last certified header of each such store.

**Not covered.** Restoring every participant at once still rolled the ledger back, which was [a bug of its own](restore-voids-payments.md). A former member takes the members' word, and compares no hashes with them.
A newcomer runs the same check as a member, but was not tried on real processes.

**Cost.** If a store returns to `data/` after the ledger has continued without its updates, the status exits with 1 until the store is moved out of `data/`, and shows the history as missing until the next restart. Beside such a store, a start reads every epoch's record.

**Test.** `OperatorStatusIT.statusFailsWhileAQuarantinedStoreMayHoldTheLastCopy`, now without the checkpoint and with an unreadable store, `statusAfterEveryNodeIsRestoredShowsWhetherUpdatesWereLost`, and `DamagedRowsTest.quarantinedStoreServesItsWriteAheadLog`.
