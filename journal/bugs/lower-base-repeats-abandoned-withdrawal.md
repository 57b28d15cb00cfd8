# A lower base debited a withdrawal twice

**Found by** the [runbook's seeds](../runbook-checker.md), 1 in 200, in the new [selection of a base](../declared-base-selection.md). No release had it.

**Cause.** `declare-base` kept an abandoned branch with a copy of a withdrawal, and also repeated the void one that the vault had paid.

**Fix.** A lower base ends before such a copy.

**Test.** `OfferedUpdatesTest.lowerBaseOmitsAnAbandonedCopyOfAPaidWithdrawal`.
