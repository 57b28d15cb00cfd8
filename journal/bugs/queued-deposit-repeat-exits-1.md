# The repeat of a queued deposit fails after a recovery, and the deposit applies

**Status:** fixed.

**Found by** an independent tester of the key fixes, on real processes.

**How it showed.** A deposit timed out in the mempool. After a recovery, its repeat exited with 1 and `has balance=0`. The next block credited the deposit.

**Cause.** The new key's account is empty, and the [check of deposit ids](deposit-in-flight-from-another-account.md) saw only applied orders.

**Fix.** While another account's deposit of that id into that wallet is queued, the chain's refusal is `UNAVAILABLE`. The client retries, and finds the first order once it has applied.
The chain cannot see an order that has not reached it. That repeat is still refused, and its error now says that an earlier call may still be credited, and to keep the id.

**Failed attempts.** None.

**Cost.** One scan of the mempool per refused deposit.

**Tests.** `DepositIdTest.refusesAnUnfundedRepeatFinallyOnlyWhileNoDepositIsQueued`, `WalletRepeatIT.refusalOfAnUnfundedDepositNamesItsId`.
