# After a declaration, a competing payment of a request gets the completed one refunded

**Status:** open

**Found by** `simulate --runbook`, in 1 of its first 400 seeds: `Atomicity` saw the refusal `ALREADY_PAID` of a payment whose void credit had been committed.

**What it takes.** Payers on two ledgers pay one request. The first payment completes. Every copy of its credit is lost before its source has processed the acknowledgement, and the second payment is debited and undecided.

**Cause.** After the declaration both are [pending credits](../../docs/ledger.md#pending-credits), and no surviving ledger records which one the void update accepted. The first delivery wins. The merchant is paid once, and the first payer gets its money back, but its receipt is void.

**Why it is not fixed.** Crediting both would keep every completed payment, and pay a request twice whenever two payments were merely in flight. The first payer's receipt would decide it, but no call takes one. Neither was built.

**Test.** `CompetingPaymentsTest.completedPaymentIsCreditedAgainBesideACompetingOne` is marked as expected to fail. The random seeds excuse exactly this case, and name the bug.
