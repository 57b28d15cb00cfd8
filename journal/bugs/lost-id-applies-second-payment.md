# One id applies two different payments during a repair

**Status:** open. **Found by** the [review of the repair](lost-debit-stalls-ledger.md#independent-check).

**How it shows.** A declaration voids a debit that another ledger has processed. Before that ledger answers, the wallet signs a different payment under the same id. It gets no conflict, and the repair then repeats the first debit too.

**Cause.** The void update held the only local record of the id. Requests wait for a held channel for only `SPENDING_DELAY_BLOCKS`, unless their recipient is on it.

**Failed attempt.** In format 5, `RepairRules.awaitsRepair` deferred every request that moves money while an awaited channel is held. That is one line, and the test below passed.
But one silent peer then stops the whole ledger until the administrator waives it. Seven other tests of the `ledger` module failed, and 9 of the 18 cases of the simulator's `ChannelRepairTest`, which require a ledger to pay its other channels beside a held one. It was undone.

Deferring only the ids that a void update can have used was not built. Those are all but recent ones of version 7, so every gateway key, batch and refund would still wait, and an id from a clock that is ahead would still apply twice.

**Test.** `ChannelRepairTest.lostIdAppliesNoDifferentPaymentDuringTheRepair`, expected to fail.
