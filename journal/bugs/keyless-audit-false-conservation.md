# An audit without a key reports value that nobody created

**Status:** fixed in format 4.

**Found by** an independent tester, as a lead. A developer repeated it on real processes.

**How it showed.** A proxy before one node delayed the audit's calls for 1.5 s, while 100 moved between two ledgers and back once per reading of the heads. Each reading had the source before a debit and the destination after its credit.
The audit exited with 1: "the ledgers' credits differ from their debits by at least 100". With payments in one direction it passed. Without the proxy, none of 72 audits failed beside 3,416 payments back and forth.

**Cause.** `TransferBounds` widens its bounds by the difference between a ledger's totals in two readings. Payments in opposite directions cancel in it. The finding needs that in three successive comparisons.

**Fix.** The state root commits to the ledger's cumulative credits, and `GetTotals` proves them for the newest certificate. Every credit of the earlier reading has a pending or acknowledged debit in the later one,
and every acknowledged debit of the earlier has a credit in the later. Both bounds follow from the totals and the credits in between, so cumulative debits are not needed. Three comparisons remain, because a reading can be stale.

**Attempts in format 3.** A header has no cumulative count of debits or credits, so these readings have the same totals as those of a network that created 100 and then carries payments that cancel. No rule on the totals can separate the two.

- Reporting only if no ledger changed between two readings would pass every busy network, also one that created value.
- More comparisons make the false finding rarer, but do not end it, and each is another chance for a real difference to hide in the movement.
- Cumulative amounts in the header would be exact, but need a new format, which stops the whole network for the upgrade.

**Test.** `AuditorTest.passesCertifiedTotalsWhileAnAmountMovesBackAndForth` failed in format 3.
