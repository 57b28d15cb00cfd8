# An audit without a key reported created value beside a stalled ledger

**Found by** a tester's script, `audit-reports-created-value`. After a leader and a member died under load, the audit reported "credits differ from their debits by at least 68928" until the freeze ended.

**Cause.** The survivors lacked the newest certificates, whose debits the destination had credited. The audit took three equal comparisons for proof that no reading was stale, and checked only for a head below a freeze's base.

**Fix.** A delivery is never older than its proof, so a head that is newer than every head of the first reading holds every debit and credit on which those depend. A difference is a finding only once all heads are that new.
The audit reads the others again for a block, and then names them as `unavailable`. This replaces the check of the base. It keeps the heads that are new enough, because their later payments would widen the bounds and hide created value.

**Cost.** A real difference is reported after the idle ledgers' next update. Beside a stalled ledger it is `unavailable`, which also fails the audit.

**Tests.** `AuditorTest`: `keylessAuditReportsNoCreatedValueForAStaleHead`, `keylessAuditFindsCreatedValueBesidePaymentsDuringItsWait`.
