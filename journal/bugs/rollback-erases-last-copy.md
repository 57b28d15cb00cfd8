# A node that returned after a declaration erased the last copy of a ledger

**Status:** fixed. **Found by** a tester's script `rollback-erases-last-copy`: the runbook's own steps left no node with the ledger, also with four intact disks.

**Cause.** If the snapshot was above the base, `LedgerHead.truncateLog` truncated the log to height 0, and assumed that a peer held the rest.

**Fix.** A rollback removes only the updates above its height. `PendingRollback` ends the log at once, and moves the void updates aside in bounded, durable steps.
`SnapshotRebuilder` then replays the kept log. The replica has no state meanwhile, and takes a peer's snapshot if one comes first. A former participant rebuilds its snapshot too,
because members without a state refuse a void one. A synchronous replay was rejected: it blocks the node for the ledger's whole history, and needs extracts that a checkpoint has skipped.

The audit of every other deletion:

| Deletion | Finding |
| --- | --- |
| Rollback of uncertified updates | A member gets only every 12th certificate, so they can hold completed payments. After a declaration they are now set aside |
| Snapshot install | It dropped the genesis and an uncertified base, and trusted the updates below the gap. It now keeps them, and the backfill replaces a floor that its hash chain contradicts |
| A certified fork below a declared base | The replica was stuck on it. It now rolls back until the base's branch links |
| Purge of a former ledger | It now sets aside the uncertified tail after a declaration, and skips an unfinished rollback |
| History from replaced stores | An uncommitted fork in the live log hid them. Every store now answers |
| Quarantine | It only renames the store. One damaged index row still costs the whole live store |

Of these, the snapshot install and the fork have tests of their own. The scrub still reads through the page cache.

**Cost.** The replay takes as long as executing the history once. Void updates stay on the disk.

**Tests.** `VoidSnapshotTest`, `VoidForkTest`, `LogTruncationTest`.

With `KEEP_DISKS=1` the declaration now keeps every update, so the balance can return before the operator has opened its port, and the script's last query fails. Its port adds, before `const storedHeights`:

    +  await requireCondition("the operator listens", () => getHeldUpdate(operator), 90);
