# A second `mv` to `store-corrupt-1` hid the store

**Status:** fixed.

**Found by** an independent tester of the operator's tools.

**How it showed.** `mv data/store data/store-corrupt-1` was run for a second time on all participants. Every ledger stalled.

**Cause.** `mv` put the store in `store-corrupt-1/store`, and the node opened only the older store around it.

**Fix.** The node opens both. A third `mv` fails with an error.

**Failed attempts.** None.

**Cost.** None.

**Test.** `QuarantinedStoreTest.listsAStoreThatWasMovedIntoAnEarlierOne`.
