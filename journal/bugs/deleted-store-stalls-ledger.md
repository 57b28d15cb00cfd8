# A ledger still waited after an unreadable store was deleted

**Status:** fixed.

**Found by** an independent tester of the storage fixes.

**How it showed.** A recovering member waited for a newcomer whose `store-corrupt-1` had a damaged `CURRENT`. The administrator deleted that store while the node ran. On real processes the ledger still waited 420 s later.

**Cause.** The fix of [repaired-store-voids-payment](repaired-store-voids-payment.md) made the node withhold its answer until its restart, and added a restart to the test that covered a deletion.

**Fix.** While a newcomer or former participant withholds its answer, it reads its stores again. It answers once they have shown no unknown head, and no head that it had not read before, for 3 minutes.

**Rejected designs.** Answering at once voids a payment if the administrator replaces the store in two steps, the removal first.
Adopting the head of a repaired store would bypass the comparison with the chain's branch, which only the start makes. So a repair still takes a restart.

**Failed attempts.** With a delay of 5 minutes, the dead operator of the restored test forfeited its stake before the test ended.

**Cost.** The wait ends 3 to 4 minutes after the removal, because the server lists its stores once per minute. A store that stays out of `data/` for over 2 minutes can count as given up, with the payments that only it holds.
A participant of the frozen epoch still needs a restart, as before and as the runbook says. That was left, because its store is the likeliest last copy.

**Test.** `QuarantinedStoreRecoveryTest.unreadableStoreFromBeforeANewcomersEpochCausesNoWait`, again without the restart, and `replacingAnUnreadableStoreLongBeforeTheRestartVoidsNoPayment`.
