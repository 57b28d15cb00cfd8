# Repairing an unreadable store before the node's restart voided a payment

**Status:** fixed.

**Found by** an independent tester of the storage fixes.

**How it showed.** A newcomer's replaced store held the last copy of a payment, and its `CURRENT` was damaged. The administrator replaced it by an intact copy, and restarted the node 40 s later. The ledger had resumed without the payment by then.

**Cause.** The fix of [leftover-store-stalls-other-ledger](leftover-store-stalls-other-ledger.md) checked again whether a head was unknown, but kept the heads that it had read first. So the node answered without that store's certificate.

**Fix.** The second check is deleted. The node withholds its answer until it restarts.

**Failed attempts.** None.

**Cost.** Deleting such a store ended the wait only after the node's restart, until [a later fix](deleted-store-stalls-ledger.md).

**Test.** `QuarantinedStoreRecoveryTest.storeOutsideTheEpochHoldsTheLastCopy`, which now repairs the store 15 blocks before the restart.
