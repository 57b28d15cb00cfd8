# An honest operator is deposed for a delivery that did not fit (J18)

**Status:** fixed.

**How it showed.** The [fourth review](../replication-review.md) found it by reading. In the simulator, two sources filled an update to just under half and sent a delivery of just over half, while two members
delayed their votes so that no second update followed. Every member accused the operator of censorship, and the chain seized its stake.

**Cause.** A leader included a delivery whole or not at all, and members excuse an omission only if the update was at least half full. The leader's copy can also be longer than a member's, so no member can compute whether it fitted.

**Fix.** If the update is under half full, the leader includes as many of its messages as fit, with the rest as hashes, as it did for a credit that waits for headroom. An update that omits a message for lack of room is then always over half full.

**Failed attempts.** Splitting in every update also changed how ordinary backlogs are packed, which `backlogOfEveryOtherLedgerDeposesNobody` noticed. And splitting alone left a hole. The rest of a split delivery can grow and fill the next update, and a source's second turn restarts no timer. Such an update now restarts the check that can cost the stake.
It does not restart the timer that costs the lead, so a censor delays a credit no longer than before.

**Test.** `CompetingDeliveriesTest`: `deliveryThatDoesNotFitIsNoCensorship`, `deliveryThatIsLongerAtTheOperatorIsNoCensorship` and `secondUpdateThatASplitDeliveryFillsIsNoCensorship`.

**Cost.** A censor that half fills its updates with deliveries loses the lead but keeps its stake, as [one that acknowledges no heartbeat](j43-censor-without-acknowledgements.md) does. No rule of validity changed.
