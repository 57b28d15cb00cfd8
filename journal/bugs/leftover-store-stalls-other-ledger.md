# An old unreadable store stalled a ledger that its node had never been in

**Status:** fixed.

**Found by** an independent tester of the storage fixes.

**How it showed.** A node recovered from a damaged `CURRENT` and kept that store. Another ledger later lost one member for good and the disk of a second, and drew that node as its newcomer.
The recovering member waited for it without end, also after the store was deleted.

**Cause.** The fix of [unreadable-store-voids-payments](unreadable-store-voids-payments.md) withheld the node's newest certificate for every ledger, until the process ended.

**Fix.** A store is moved aside before the process starts. So the node answers if the chain registered all its epochs of that ledger after that start.

**Failed attempts.** Reading the stores again, to notice a deletion, [voided a payment](repaired-store-voids-payment.md). Letting intact members rule out a hidden commit was not built: a pending epoch's commits need not involve them.

**Cost.** A newcomer that restarts after it was drawn still causes the wait, until [the store is deleted](deleted-store-stalls-ledger.md). So does a leftover store on a participant that loses its state again.

**Test.** `QuarantinedStoreRecoveryTest.unreadableStoreFromBeforeANewcomersEpochCausesNoWait`.
