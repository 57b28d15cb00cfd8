# One damaged index row makes a node move its whole store aside

**Status:** open. **Found by** reading, during [the fix for damaged updates](history-read-drops-every-store.md).

**Cause.** `RocksStore.handleReadFailure` tolerates damage only in the rows of updates, which peers can replace. Any other damage stops the node, which moves its store aside and copies the history again. Nothing is deleted.
A damaged update that a start replays has the same effect.

**Not tried.** The index is derived from the updates, so the node could rebuild the damaged run, and refuse the lookups that need it meanwhile.

**Test.** `DamagedRowsTest.damagedIndexPageAbortsOnlyItsRead`, expected to fail. It does not cover the replay.
