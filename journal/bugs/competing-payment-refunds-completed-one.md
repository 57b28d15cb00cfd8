# After a declaration, a competing payment of a request gets the completed one refunded

**Status:** open

**Found by** `simulate --runbook`, in 1 of its first 400 seeds: `Atomicity` saw the refusal `ALREADY_PAID` of a payment whose void credit had been committed.

**What it takes.** Payers on two ledgers pay one request. The first payment completes. Every copy of its credit is lost before its source has processed the acknowledgement, and the second payment is debited and undecided.

**Cause.** After the declaration both are [pending credits](../../docs/ledger.md#pending-credits), and no surviving ledger records which one the void update accepted. The first delivery wins. The merchant is paid once, and the first payer gets its money back, but its receipt is void.

**Why it is not fixed.** Crediting both would keep every completed payment, and pay a request twice whenever two payments were merely in flight. That was tried: `DeliveryExecutor` accepted a pending credit despite `ALREADY_PAID`, the simulator's `RequestsArePaidOnce` failed in the test below, and so did `RepeatedOutcomeTest.pendingCreditDoesNotPayAnExpiredRequestASecondTime`. It was undone.
The first payer's receipt would decide it, but no call takes one.
No rule of the ledgers alone can fix it: if the second payment had won instead, every surviving disk would be the same, so one of the two runs refunds a completed payment or pays twice. Otherwise a payer could count a request as paid only once its own ledger has committed the acknowledgement. That adds a delivery and a commit to each such payment, and still fails if that ledger loses its disks too.

**Test.** `CompetingPaymentsTest.completedPaymentIsCreditedAgainBesideACompetingOne` is marked as expected to fail. The random seeds excuse exactly this case, and name the bug.
