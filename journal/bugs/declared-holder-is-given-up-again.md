# `declare-base` gives up a holder that only an earlier declaration named

**Status:** fixed

**Found by** `simulate --runbook`, seed 52003195 on `5360747e`. Node 2 had been declared lost, and held height 25 of ledger 2 in a replaced store. It started just before a `declare-base` without `--without`, did not answer yet, and the base became height 22.

**Cause.** The search excused the silence of every operator that was declared lost. That state ends only when a block has the operator's presence, so it also covers a node that is back. It also excused every node outside the recent epochs, although a salvage can give one a copy.
A recovery had the same mistake: it did not await such an operator even if it had answered the command.

**Fix.** `declare-base` refuses while any node that its own `--without` does not name is silent. `declare-lost` lists an operator that was declared earlier and answers among the holders that the recovery awaits, unless it is convicted.

**Tests.** `DeclaredBaseTest.searchGivesUpOnlyTheSilentNodesThatItNames` and `OfferedUpdatesTest.recoveryAwaitsAnAnsweringHolderThatAnEarlierDeclarationGaveUp`.
