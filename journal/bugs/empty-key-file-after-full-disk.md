# A full disk left an empty key file

**Status:** fixed.

**Found by** an independent tester of operations.

**How it showed.** `rotate-key` failed without naming the path, and every repeat said that the file exists.

**Cause.** `PrivateFiles` kept a file whose write had failed.

**Fix.** It deletes the file that it has created, and names it. A hard link from a temporary file would also cover a kill during the write, but removable file systems have no links.

**Test.** `WalletRepeatIT.failedWriteLeavesNoKeyFile`. It failed before the fix.

**Cost.** None.
