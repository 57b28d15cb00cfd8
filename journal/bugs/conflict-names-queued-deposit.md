# A conflict named a deposit that never applied

**Status:** fixed.

**Found by** a developer, on real processes, from a lead of an earlier review or test.

**How it showed.** A deposit of 10 timed out in the mempool. One of 11 under its id failed with "was used for" and that amount. The chain was then killed, and nothing was deposited.

**Cause.** The chain refused a conflict with a queued order in the same words as one with an applied order.

**Fix.** The refusal says that the order is queued, has not applied, and may still apply. Its code is unchanged.

**Test.** `DepositIdTest.conflictWithAQueuedDepositSaysThatItHasNotApplied`.

**Cost.** None.
