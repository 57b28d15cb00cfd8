# A node whose heap held its ledger ran out of memory when it caught up, or imported its genesis

**Status:** fixed

**How it showed.** In a tester's script `catch-up-needs-two-states`, a node with 1.1 million wallets and a heap of 384 MiB exited at every start after an absence of 50 s. The same tester saw 1.5 million wallets end a first start with 512 MiB.

**Cause.** A download built the new state beside the old one. The import held all decoded genesis updates, all their stored rows and the whole snapshot beside the state, because it was one event.

**Fix.** A download checks the old generation before each chunk. Above three quarters it drops the partial state and only stores the chunks; after the last it frees the old state, and restores them. If they are forged, it reloads its own.

The import decodes one update at a time (`GenesisReader`), writes the snapshot by chunk, and syncs after each MiB. A row marks it as unfinished, and the next start continues it. Without the genesis files, such a store is moved aside.
The first key of that row was one that format 1 uses, so its stores looked unfinished; `MigrationIT` found that.
The first version also still ran out of memory: each synced batch stayed reachable from its completion event, which no loop ran yet. Now 1.5 million wallets, which take 263 MiB, import with a heap of 384 MiB.

**Rejected.** Always freeing the old state first: the restore then blocks the node's other ledgers even where the heap has room. Executing the updates instead: peers may lack them, and a long absence would take too long.

**Cost.** With a full heap, one event as long as the load at a restart: 3.1 s for 1.1 million wallets on two contended cores.

**Tests.** `LowHeapTest`, `SlowReplicaTest` with a low heap, `ArchiveTest.repeatedImportCompletesAnInterruptedOne`, `GenesisReaderTest` and `RocksStoreTest.blockingSyncFreesItsWritesWithinTheEvent`.
