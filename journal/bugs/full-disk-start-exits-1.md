# A start on a full disk exited with 1

**Status:** fixed

**Found by** an independent tester, once.

**How it showed.** On a full tmpfs, release 0.3.0 exited with 1 and no `process_halted`. The documents promise 70.

**Cause.** Only a failure of the running loop halted the process. One during the start was reported like a configuration error.

**Fix.** A disk failure during the start halts the process too. The same change treats a damaged genesis file, which was a restart loop, as a corrupt store.

**Test.** `ServerProcessTest.failedWriteAtStartHaltsAndALaterStartIsNormal` and `NodeDataDirectoryTest.startsEmptyAndKeepsADamagedGenesisFile` failed before the fix. On the tmpfs the node now exits with 70, and starts once there is space.

**Cost.** None.

A node now [waits for space](../disk-space.md) instead. The chain still halts.
