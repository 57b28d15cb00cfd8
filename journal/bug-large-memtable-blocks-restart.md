# With `memtable_mib` of 4096 or more, a process never restarted

**Status:** fixed for new stores.

**Found by** an independent tester of the core and storage, on real processes.

**How it showed.** The second start of a node or the chain exited with `ArithmeticException`, also after the setting was lowered.

**Cause.** A file of the log had half the size of the write buffer, and the recovery reads each into one buffer, which holds under 2 GiB.

**Fix.** A file of the log has at most 64 MiB. Refusing large values instead would have stopped configurations that work.

**What it does not repair.** A store that already has such a file. The release that wrote it cannot open it either, since 0.3.0 has the same read. Restore an earlier backup, or move the store out of the data directory and let the process recover from its peers.

**Cost.** A write buffer above 128 MiB no longer makes flushes rarer.

**Test.** `StorageEngineTest.reopensWithAWriteBufferOfFourGibibytes` failed before the fix.
