# One node's backup returned a restored chain to a discarded branch

**Status:** fixed.

**Found by** an independent tester of the chain's recovery.

**How it showed.** After the repair of a fork, the chain and all nodes were restored in place, one node from a backup on the discarded branch. The chain extended that branch, although replaced stores held the later one.

**Cause.** A live store that held the log's newest block turned off the check for a later branch, [as for an unreadable store](own-unreadable-store-is-ignored.md).

**Fix.** The chain always checks.

**Cost.** A repair that keeps the earlier branch of a fork takes a touch of the skip file, and the removal of the chain's replaced store.

**Tests.** In `ChainRecoveryTest`, `liveStoreOnTheDiscardedBranchDoesNotSelectIt` failed before the fix. `skipFileDiscardsALaterBranchInTheReplacedStoreOfANode` bounds the wait.
