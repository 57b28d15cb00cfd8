# A backup beside a full archive volume took the running node off the network

**Status:** fixed. **Found by** a tester's script `backup-stops-node-with-full-archive`: the command failed, and the node logged `write_failed` and closed its ports.

**Cause.** A checkpoint flushed the write-ahead log to the archive, and a failed flush fails the store.

**Fix.** `StorageEngine.createCheckpoint` flushes only if both volumes have their working space. Otherwise it copies the unflushed segments, and the copy opens as a store does after a crash.

**Elsewhere.** RocksDB's checkpoint flushes its memtables to the data volume, so it is refused without room for those, a compaction and the segments. The backup's own file could fill a volume of the node, so it must leave the reserve there.

**Test.** `FullDiskIT.backupBesideAFullVolumeLeavesTheNodeRunning`.
