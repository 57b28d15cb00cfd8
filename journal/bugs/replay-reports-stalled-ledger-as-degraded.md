# A stalled ledger was `degraded` while its nodes replayed replaced stores

**Status:** fixed.

**Found by** an independent tester of clients' records.

**How it showed.** All four nodes were restored in their directories. The health was `degraded` for 6 to 8 s, although no member could sign.

**Cause.** Certificates that a node copied from a replaced store counted as new commits.

**Fix.** They do not count while a majority of the members has lost its state, because no new certificate can form then.

**Failed attempts.** None.

**Cost.** None.

**Test.** `QuarantinedStoreRecoveryTest.replayedCertificatesDoNotHideTheStall`.
