# An unproven update spends a balance before a void withdrawal is debited again

**Status:** open

Found by reading, while building [the selection of a declared base](../declared-base-selection.md). A lower base can end on a branch that was never committed. If that branch spends a balance that a lost update had withdrawn, the repeated debit finds too little, and the ledger's liquidity advances the rest. A dishonest participant can sign such an update on purpose, with a wallet of its own.

**Cause.** Members cannot tell that branch from a committed one, and do not know the void withdrawals. Heights and times prove nothing, since its signer chooses them.

**Not built, for lack of time.** The command could end the base before an unproven update that leaves a void withdrawal uncovered. That needs the members' balances of those wallets at each unproven update.
It is also unsound by itself: the update may be committed, and a lost payment to that wallet may have funded the withdrawal. The command would then void a completed payment that a running node holds.

**Test.** `OfferedUpdatesTest.unprovenUpdateSpendsNothingThatAVoidWithdrawalHasPaidOut` is marked as expected to fail.
