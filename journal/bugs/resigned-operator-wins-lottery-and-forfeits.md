# An operator that resigned wins another ledger, and forfeits that stake when it stops

**Status:** fixed.

**How it showed.** An independent tester of the operator tools found it; the script was lost. In a new one, 4 of 8 operators resigned together. Every command succeeded,
and two of them then operated a neighbor's ledger, with a new stake that stopping the node would forfeit.

**Cause.** A resigning operator keeps its seats until their handovers, and its rank in a lottery even longer. Its node accepted every turn.

**Fix.** A node whose operator has resigned, and has no other ledger, passes every turn, also as the last resort. It records resignations from the blocks,
so a restored or wiped node knows them too. While any resignation of its own is open, it also passes as a node without capacity does.

A restore can still forget a request that no block shows yet. `operator resign` has not reported success then, and can be repeated.

**Test.** `TransactionSubmitterTest.resignedOperatorPassesItsTurnAlsoAsTheLastResort`.

**Cost.** If all members have resigned, a vacancy waits for their replacements, and the ledger serves meanwhile. The store has one more row per resigned operator.
A resignation from [long before the upgrade](upgrade-forgets-resignation.md) is not recorded.
