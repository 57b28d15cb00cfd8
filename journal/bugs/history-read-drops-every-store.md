# One client's reads made every node drop its store

**Status:** fixed

**Found by** an independent tester of the fixes.

**How it showed.** Each of 4 nodes had one inverted bit, in different old updates. A customer asked for the status of her old payments. In 2 of 4 runs all nodes moved
their stores aside within 300 ms, and every ledger stalled for the 150 blocks that were watched. In the other runs, and in the one that was repeated for this fix, three or four did so and the ledger recovered.

**Cause.** The [earlier fix](one-bad-byte-per-node-loses-history.md) tolerated damage only in answers to peers and auditors. A wallet's call that met a damaged row
still discarded the store, and the client then took the same call to the next node.

**Fix.** A wallet's call that meets a damaged update gets `UNAVAILABLE`, and the node keeps its store. The read is aborted, so damage never counts as the absence of an id or an entry.
The node then fetches the update from a peer, checks it along the hash chain from an intact header above it, and overwrites the damaged rows (`UpdateRepair`).

| option | verdict |
| --- | --- |
| Only refuse the call | One page of a history can cover the damage of every node, and no node would ever serve it. |
| Treat the row as absent | A used id would be admitted again. |
| Drop the store only while the peers are whole | Nodes that see each other as whole drop theirs together. |
| Turn the damage into a gap for the backfill | The node would refuse all ids meanwhile, although its index is intact. |

**Test.** `DamagedHistoryIT.clientReadsUpdatesThatAreDamagedOnEveryNode`, for a history page, statuses and repeated payments.
Without the fix the statuses made nodes drop their stores; without the repair alone, the page timed out. In the tester's script all 4 nodes now keep their stores.

**Cost.** Such a call waits for the repair, a few ticks, unless another node answers it. Rows that no call meets are not repaired, so the node's backups may still fail.
A node still moves its store aside if it needs the damaged update itself, as for the replay at a start, or if the damage is outside the updates, as in the index.
