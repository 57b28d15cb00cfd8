# A ledger reports `serving` while it refuses every new payment

**Status:** fixed.

**Found by** an independent tester of the core's fixes, with [one damaged update](one-damaged-update-blocks-all-payments.md) at the operator and three wiped members.

**Cause.** The health asked whether any participant claims the whole history. New requests need a running majority of the members that does.

**Fix.** A ledger without that majority is `degraded`, by the predicate that admits requests. The explorer no longer says that a degraded ledger pays normally.
`stalled` was rejected: credits and reads go on, and it would make the operator's node unready for up to a day.

**Test.** `ForgottenIdTest.ledgerIsDegradedWhileMostMembersLackAnUpdate` failed before.
