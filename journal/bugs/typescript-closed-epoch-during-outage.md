# After a handover, the TypeScript SDK needed the chain to verify older proofs

**Status:** fixed.

**Found by** a developer, who looked for the mistake of `bug-chain-down-after-handover.md` in this SDK. It was shown against a mock network only.

**How it showed.** A client that had refreshed its route after a handover could not verify a certificate of the closed epoch once the chain was down.

**Cause.** A route lists only open epochs, and a closed one was fetched on first use.

**Fix.** Each route query also fetches the newest closed epoch that the client lacks. [A later fix](batch-needs-chain-for-old-row-log.md) fetches all.

**Test.** `sdk-typescript/test/statements.test.ts`, "the epoch that a handover closed"; it failed before the fix.

**Cost.** At most one more chain query per route query. The cache is in memory, and an epoch that it has not reached yet still needs the chain.
