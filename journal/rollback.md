# Rolling back by an undo log

## Problem

Replicas execute updates before they are committed. Some must be undone: those of a replaced leader, those beyond a takeover's base, those of a cancelled
epoch, and a half-executed invalid update. Through release 0.4.0 a replica reloaded its snapshot and replayed its log for that, in one event of the thread that all of the node's ledgers share.
The guess was one rollback per takeover. But a change of leader under load has one too, and [it stopped the node for seconds](bugs/j33-reload-blocks-node.md).

## Options

| option | cost on each update | cost of a rollback |
| --- | --- | --- |
| Execute only committed updates | Not possible: a vote attests to the result of execution | none |
| Reload in one event | none | The node stops for about 2 s per million wallets |
| Reload in slices or on a worker | none | That ledger stops as long. The replica has a log and no state in a live epoch, where it must report |
| Persistent data structures, or copies of pages | Allocation on every change; a page of 112 KiB for one wallet | none |
| **An undo log** | About 110 bytes per wallet entry, until the update is committed | as the execution of the undone updates |

The undo log was once rejected as a second code path for each kind of change. It needs one only for each table: no rule or executor knows of it.

## The undo log

`UndoLog` has a checkpoint for each head from the certified one on. The tables add the inverse of each change, and a checkpoint saves the scalars.
After an undo, `Ledger.undoUpdates` computes the state root and compares it with the header's. A forgotten inverse therefore costs a reload and the error `undo_failed`, and cannot change a vote.
The root does not cover indexes and counters, so `UndoAssertions` compares all fields by reflection, for the updates of the `ledger` module's tests.

- The replay window's index has no removal. The slot of an undone fingerprint stays, and a lookup compares the row. Undoing a block's expiry indexes that block's fingerprints again.
- An undo cancels the snapshot in progress, as a reload did.
- The genesis keeps no log, and neither does the one update that salts all wallets of an unsalted genesis or of format 2. The log holds 128 updates at most. A rollback beyond it reloads in one event.

## Loads in slices

A running node must still load a whole state in three cases: for a seat on a ledger that it once held, after a rollback of committed updates, and for a snapshot that its heap cannot hold beside the old state.
They run in slices of 10 ms. The node treats the replica as it does a paused one: it passes it no message, call, timer or block, and `HashingStage` defers its callbacks. So no signing rule meets a log without a state
in a live epoch. The rest of the event that starts the load sees no state, as it does during a `PendingRollback`. A small state loads within that event.

A slice hashes the state after each update, so that no step is long. A starting node serves nobody yet, and loads in one event, hashing each wallet once.

160 seeds, half of them with `--runbook`, passed on a patched build in which every load and every restore over an old state took several events.

## Cost

`benchmarks/measure one-ledger` on 32 cores, alternating `d57c3a2d` and that commit with the undo log. The host was busy, and the rate follows the time that the cores waited for it.
No cost shows beside that noise, which would hide a few percent.

| pair | transfers/s before | wait in core-seconds | transfers/s after | wait in core-seconds |
| --- | --- | --- | --- | --- |
| 1 | 86,418 | 1 | 90,473 | 7 |
| 2 | 66,689 | 149 | 67,358 | 231 |
| 3 | 88,623 | 88 | 63,914 | 225 |
| 4 | 74,472 | 95 | 73,184 | 139 |

Slices free the other ledgers, but do not shorten the replica's absence. With a simulated cost for the deferred restore, `SlowReplicaTest`'s operator with a low heap is accused, with slices or without.
