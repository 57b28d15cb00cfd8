# The Java SDK added up different problem codes to a majority

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** With a key that had no access, one member answered `UNAUTHORIZED` and a dishonest one `NOT_FOUND`. The call failed with `NOT_FOUND`, which means that the wallet is not open. The tester's script was lost; a mock network repeats it.

**Cause.** `LedgerCallTask` counted every final code together, and reported the last one.

**Fix.** It counts each code by itself, as the TypeScript SDK does.

**Tests.** `DishonestNodeTest.differentProblemCodesDoNotAddUpToAMajority`; it failed before the fix.

**Cost.** A call waits while the members disagree.
