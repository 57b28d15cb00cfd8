# With `memtable_mib` of 4096 or more, a process never restarted

**Status:** fixed.

**Found by** an independent tester of the core and storage, on real processes.

**How it showed.** The second start of a node or the chain exited with `ArithmeticException`, also after the setting was lowered.

**Cause.** A file of the log had half the size of the write buffer, and the recovery reads each into one buffer, which holds under 2 GiB.

**Fix.** A file of the log has at most 64 MiB. Refusing large values instead would have stopped configurations that work.

An independent tester of that fix showed that a store which 0.3.0 had written with such files still did not open. The recovery now maps their first 2 GiB.
If synced records lie beyond that, the store counts as damaged, and the process recovers from its peers; that case was not run.

**Cost.** A write buffer above 128 MiB no longer makes flushes rarer.

**Tests.** `StorageEngineTest.reopensWithAWriteBufferOfFourGibibytes` and `opensLogFilesOfTwoGibibytesThatAnEarlierReleasePrepared` failed before their fixes.
