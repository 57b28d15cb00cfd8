# An old unreadable store stalls the recovery of a later epoch

**Status:** fixed. Replaced stores no longer take part in a freeze; `operator salvage` imports them offline.

**Found by** an independent tester of recorded histories, and by one of the core.

**How it showed.** A member recovered from a store whose end was unreadable, and nobody deleted that `store-corrupt-*`. In a later epoch all three members were restored from fresh backups.
They logged `recovery_waiting` for that member until the store was moved out and the node restarted.

**Cause.** `StateRecovery.mayHideLastCopy` counts an unknown head in every epoch. Nothing records when a store was moved aside, and an unreadable one does not show it.

**Attempts.** No fix was built. It needs a durable record of the last epoch that each replaced store can hold, and two places for it were rejected:

- A row in the live store cannot name the store that it covers, because replaced stores have no identity. After the old store's deletion it would excuse a newly damaged one.
- A file in the replaced store stays valid when an administrator copies a later store over it.

Either mistake voids a payment, whereas the wait ends by the runbook. A row that names the store by a fingerprint of its files might avoid both, and was not tried for lack of time.
`operator status` now says when the replaced stores can be removed. That is no fix.

**Test.** `QuarantinedStoreRecoveryTest.unreadableStoreOfAnEarlierEpochCausesNoWait`.
