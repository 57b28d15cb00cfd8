# No node could download a ledger with over 3.05 million wallets that have a recovery key

**Status:** fixed

**How it showed.** A tester's script `snapshot-chunk-limit` wiped one member of 3. It never installed a snapshot, and the ledger stalled for good.

**Cause.** A download refused more than 2,048 chunks, which no limit of the ledger implied. The writer also counted 16 view keys for every wallet with keys, so its chunks were a fifth full.

**Fix.** There is no fixed maximum. Above 128 chunks the replica asks all holders for their manifests, and accepts up to twice the smallest participant's size (`SnapshotLimits`). The writer counts the view keys that a wallet has.

Three more causes kept a large ledger from being copied over a slow link:

| Cause | Fix |
| --- | --- |
| A peer served only its newest snapshot, and a busy one replaced that during each download. | Each requester leases the snapshot that it reads. A start deletes what a crash has left, drafts included. |
| A peer got at most 256 ticks, and was dropped only when they had passed. Every tick also repeated the request, so duplicates filled the link. | The time follows the size, and the decision is made after 3 ticks from the rate. A request is repeated after twice the last response time. |
| After a download of over 4,096 updates' time, the replica was again far enough behind for the next one. | It executes what was committed during the download. |

At the limits (`MaximumSnapshotBenchmark`: 4,194,304 wallets with keys, feeds and grants, and 67 million ids), starting a snapshot copied all grants in one event of 8.5 s. A cursor like that of the wallets now takes 29 ms.
That state has 3,691 chunks, and took 33 s to write and 88 s to restore on contended cores. It was not run on real processes.

On real processes, with every peer link limited to 3 MB/s and 2,500 transfers a second, a wiped member of 5 installed 900,000 wallets with recovery keys after 68 s, and had caught up after 131 s (one run).

**Rejected.** A certified size needs a new field in the header or the state root, which ledgers of format 4 lack. The size that `f + 1` holders name lets a dishonest operator and `f` members choose it.

**Cost.** Up to a tick while a holder is dead. A holder keeps one more snapshot on its disk for each peer that downloads. A participant that names a false small size costs one round of the peers for each doubling.

**A forged snapshot** can still have 128 MiB plus twice the true size. So a restore ends when live data fills nine tenths of the heap, and the node goes on with the next peer (`LowHeapTest`).

**Tests.** `LargeSnapshotTest`, `DataStructureTest.streamOfGrantsIgnoresChangesDuringItsIteration`, `SnapshotStoreTest.replacedSnapshotStaysUntilItsLastLeaseEnds` and `restartDeletesDraftsAndLeasedSnapshots`, `CatchUpPolicyTest.executesTheUpdatesThatWereCommittedDuringALongDownload`.
