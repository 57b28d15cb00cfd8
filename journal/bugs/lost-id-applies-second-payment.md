# One id applies two different payments during a repair

**Status:** open. **Found by** the [review of the repair](lost-debit-stalls-ledger.md#independent-check).

**How it shows.** A declaration voids a debit that another ledger has processed. Before that ledger answers, the wallet signs a different payment under the same id. It gets no conflict, and the repair then repeats the first debit too.

**Cause.** The void update held the only local record of the id. Requests wait for a held channel for only `SPENDING_DELAY_BLOCKS`, unless their recipient is on it.

**Not tried.** Deferring every payment until each peer has answered or is waived would fix it. One silent peer would then stop the ledger until the administrator waives it.

**Test.** `ChannelRepairTest.lostIdAppliesNoDifferentPaymentDuringTheRepair`, expected to fail.
