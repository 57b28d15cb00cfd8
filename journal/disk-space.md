# No seat can halt a node

## Problem

A node that was drawn into an old ledger backfilled until its disk was full. It then exited at every start, lost its own ledger, and the seat went to the next node.
On seven real processes, with 14 MiB free on the newcomer's file system, it halted within 90 s of the draw. The one existing check applied only beside a replaced store.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Size of the reserve | A share of the disk | A new cluster would not run on a large laptop disk that is 97% full. Rejected. |
| | The own ledger's measured rate | Unknown after a restart, which is when it matters. Rejected. |
| | A twentieth of the store | Chosen. It needs no state, and is about 5% of a disk that the store has filled. |
| How a seat stops writing | Refuse appends inside the replica | It would keep its heartbeats, and so its seat, and every signing rule would need the new state. Rejected. |
| | Stop the replica as a crash does | Chosen. Peers and the chain already handle that. |
| A start without space | A ballast file to delete | 32 MiB more per node, and another program can take the freed space at once. Rejected. |
| | Wait without writing, and let the command line sign the resignation | Chosen. |

## What failed

The first version paused a replica with `closeReplica`, which a node uses when it leaves a ledger. That also deletes the epoch's signing state. The resumed replica
signed conflicting updates, and two of the four seeds of `DiskLevelTest.shortPausesUnderTrafficKeepEveryInvariant` convicted an honest node. `pauseReplica` now
deletes nothing, and cancels the pending callbacks. A new replica opens a block after the next sync, because it takes every stored row for durable.

Two further rules follow from how the chain treats members:

- A node answers every removal with a proof of presence, which would keep it the seat that it cannot serve. It sends none while its seats are paused.
- A report also counts as presence. So a paused member reports only in a freeze that has waited 5 blocks, well before its silence would cost a stake.

## The archive on another volume

A store is moved aside, restored and opened by tools that have no configuration. A path in the configuration alone would have parted each such store from its archive files.
So `archive_directory` holds one directory per store, and the store has a symbolic link to it. A link whose target is missing refuses the start, because an unmounted volume is no damage.
The node never deletes a directory there that no link names: its store may have been moved to another disk.

## Costs

- Nodes with equal disks reach the reserve together, and their ledgers then stall with about 5% of the space unused.
- A member whose backfill is paused keeps its seat without the history. Draws still ignore capacity.
- A paused leader does not hand over first, so its ledger waits for one failover timeout.

## Tests

`FullDiskIT` runs a node on a tmpfs through every level, and is skipped only where neither `unshare -Urm` nor `unshare -m` is allowed. `DiskLevelTest` runs the levels in the simulator.
