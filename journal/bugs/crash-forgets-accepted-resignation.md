# A crash lost a resignation that the node had accepted

**Status:** fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** A node was killed as soon as `operator resign` printed "Handing over". In 2 of 6 runs it kept its ledger after the restart, and the command timed out.

**Cause.** The node answered 202 while the flag was still in the store's write buffer.

**Fix.** It answers after a sync. The only other admin call that writes, the checkpoint, already did.

**Cost.** One sync per resignation.

**Test.** `NodeServerTest.acceptsAResignationOnlyAfterItsSync`.
