# Members that heard only their leader refused every lookup

**Status:** fixed.

**Found by** an independent tester of the clients. No release had it.

**How it showed.** The links between the 3 members were cut, and each still reached the leader. Plain payments completed. Payments with an id, requests, batches and recoveries timed out, so a stolen key could pay and could not be revoked.

**Cause.** An [attempt to refuse revoked keys](revoked-key-at-partitioned-member.md) granted no key at a node that heard no majority of the members. No member then signed an absence.

**Fix.** That attempt is reverted.

**Test.** `RevokedKeyTest.membersThatHearOnlyTheLeaderGrantAValidKey`, which failed before the fix.

**Cost.** A member that is cut off grants a revoked key until it catches up.
