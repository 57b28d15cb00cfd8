# The runbook for a chain fork left nodes on both branches

**Status:** fixed.

**Found by** a reviewer, from the code. A developer repeated it on real processes, with a fork from a misused skip file.

**How it showed.** After the chain was restored as the runbook said, it followed the second branch again, even when only 1 of 4 nodes held that. The nodes of the first branch accepted no further block.

**Cause.** The runbook assumed that no node holds the second branch. A node never leaves its branch.

**Fix.** The runbook now selects a branch, and replaces the stores of the other branch's nodes before it restores the chain.

**Cost.** The transactions of the dropped branch are lost.

**Test.** No automated one. Steps 1, 3 and 4 ran on real processes twice: with one node on the first branch and a renamed store, and with one on the second and a backup. All nodes then followed the chain, and a payment across ledgers completed. Neither run had a deposit or payout on the dropped branch.
