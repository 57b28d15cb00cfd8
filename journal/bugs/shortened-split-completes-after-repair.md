# A split without its void rows is reported as completed

**Status:** open.

**Found by** a tester of [the fix for edited splits](edited-split-pays-after-repair.md), on real processes.

**How it shows.** A split pays a remote and a local row. A repair repeats the remote row and voids the other. A request with the same key and only the remote row gets 200, where it got 409 before the repair. Its row is paid, and no money moves.

**Cause.** `SplitSender` compares the split's nonce only if a row is missing.

**What was considered.** Comparing it always. A proof shows only whether its debit has a given nonce, so a row from before format 5, which has none, looks like one of other content. The exact repeat of such a split would then conflict although all its rows are paid, which is worse.
A fix needs a proof that reveals the nonce.

**Test.** `SplitTest.splitWithoutItsVoidRowsConflictsAfterARepair`.
