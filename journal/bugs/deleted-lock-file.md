# Deleting `lock` admitted a second process

**Status:** fixed

**Found by** a review of the code.

**How it showed.** After `data/lock` was deleted, `operator restore` of 0.3.0 moved the store of a running node aside, and exited with 0.

**Cause.** The lock was on a file that an operator may take for stale.

**Fix.** An open store also locks `SYNCED`, and whoever takes the directory checks that.

**Test.** `NodeDataDirectoryTest.deletedLockFileAdmitsNoSecondProcess` failed before the fix. A real restore and a real second node are now refused.

**Cost.** None.
