# The backup of a starting node advised stopping it

**Status:** fixed.

**Found by** an independent tester, as a lead. A developer repeated it on real processes.

**How it showed.** Between a node's locking its directory and binding its admin listener, `operator backup` exited with 1 and said "stop that process or configure a different directory".

**Cause.** Without a listener the backup takes the node for stopped, and printed the lock's message for a second server. `chain backup` shares the code.

**Fix.** It says that no backup was written, and to repeat the command. It still exits with 1.

**Cost.** None.

**Test.** `BackupTest.backupOfAStartingNodeAdvisesARepeat` failed before the fix.
