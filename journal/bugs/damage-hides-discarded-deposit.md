# Damage in a replaced store hid a deposit of a discarded branch

**Status:** closed by [the journal](../block-journal.md): no branch is discarded, and the comparison of replaced stores is deleted (`ChainJournalIT`). The rest of this page describes format 3.

**Found by** a developer, who read `DiscardedBranches` for damaged stores. It was shown in the simulator only.

**How it showed.** A replaced store held a discarded branch with a deposit, and lacked the row of its tip, or the rows of that deposit's block. The node did not truncate the ledger's log, which is the cause of [the money that the runbook once created](fork-runbook-creates-money.md).

**Cause.** A store without a readable tip was not compared, and an unreadable vault event counted as equal to the live one.

**Fix.** `BlockComparison` compares the store's blocks with the live ones, down to the newest common block. One differing block proves another branch. A log then ends before the first block that holds a further vault event of its ledger, or is unreadable.

**Cost.** An unreadable block of a discarded branch makes that store's ledgers wait even if it held no deposit. A store in which no block of that branch is readable still looks like one of the live branch.

**Test.** `LongerReplacedStoreTest.damageDoesNotHideADiscardedDeposit`, which failed for both kinds of damage.

**Expected failure.** In `LongerReplacedStoreTest.damageOfEveryDiscardedBlockDoesNotHideADeposit`, the tip, every block and the row of the vault event are unreadable, and the node truncates no log.
The test checks the detection, not the balances. No fix was built. Treating every such store as discarded would also hide the updates of damaged stores of the live branch.
