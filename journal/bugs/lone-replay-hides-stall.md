# Replaying nodes reported `degraded` while most members were down

**Status:** fixed.

**Found by** an independent tester of the storage fixes.

**How it showed.** All four nodes were restored in their directories, and two started. Both reported `degraded` for about 4.5 s, although no member could sign.

**Cause.** Replayed certificates [counted as commits](replay-reports-stalled-ledger-as-degraded.md) unless a running majority of the members had lost its state.

**Fix.** They do not count on a node that has lost its state, or while more than `members - vote threshold` members have.

**Failed attempts.** None.

**Cost.** None.

**Test.** `QuarantinedStoreRecoveryTest.replayedCertificatesDoNotHideTheStall`, with two running nodes.
