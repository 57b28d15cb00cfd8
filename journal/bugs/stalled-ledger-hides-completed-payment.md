# A stalled ledger hid a completed payment from its payer

**Status:** fixed.

**Found by** an independent tester of the clients. No release had it.

**How it showed.** A payment completed, and two of 3 members were killed. 10 s later its repeat and its status were `unknown` in both SDKs, although two running nodes held the certificate.

**Cause.** An [attempt to refuse revoked keys](revoked-key-at-partitioned-member.md) granted no key at a node that heard no majority of the members. It assumed that senders use the `payment` credential, but a lookup by id uses the wallet's key.

**Fix.** That attempt is reverted.

**Test.** `RevokedKeyTest.stalledLedgerGrantsAValidKey`, which failed before the fix.

**Cost.** A member that is cut off grants a revoked key until it catches up.
