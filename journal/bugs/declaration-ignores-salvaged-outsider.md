# A declaration ignored a copy on a node outside the ledger

**Status:** fixed

A tester's script `declaration-ignores-salvaged-outsider` showed it: a dead host's store was salvaged on a node that had never taken part in the ledger. The runbook then voided a completed payment that this running node held, and never named it.

**Cause.** The members and both commands asked only the ledger's past participants.

**Fix.** Both commands ask every node. `declare-lost` lists such holders on the chain, and the members then await them and fetch from them. `declare-base` refuses while any node stores a later update.
Letting the members ask every node was rejected: any dishonest operator could then delay every recovery, and no command could exclude it.

**Test.** `OfferedUpdatesTest.declarationKeepsTheUpdatesOfANodeOutsideTheLedger` and `DeclaredBaseTest.searchWaitsForEveryHolder`.
