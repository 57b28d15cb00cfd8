# After `chown -R` the chain waited for a dead node

**Status:** fixed.

**Found by** a reviewer of the code, and shown by an independent tester of the operator's tools: the chain took its own data for a copy, and signed nothing while one node was down.

**Cause.** It recognized its store by inode numbers and a change time, which `chown` and `chmod` update.

**Fix.** That comparison is deleted (bug-j10-chain-rollback.md).

**Test.** `ChainRecoveryTest.changedFileModesDoNotMakeTheChainWaitForAnAbsentNode` failed before. The tester's script passes.

**Cost.** A chain that starts under another user cannot trust the previous user's tip marker, and waits for every participant.
