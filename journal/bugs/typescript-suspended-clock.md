# After a suspend, the TypeScript SDK signed expired payments

**Status:** fixed.

**Found by** a reader of the code, as a lead. A developer reproduced it on a real cluster whose chain was stopped, by setting the client's `performance.now` back by its 1,500 idle blocks, as a suspend does. No host was suspended.

**How it showed.** The first payment ended as `expired`, which is final for its id.

**Cause.** `performance.now()` stops during a suspend, so a height from before it counted as fresh. A route's age had the same mistake.

**Fix.** `Instant` measures an age by both the monotonic and the wall clock, and takes the larger. A wall clock that steps forward causes one more query, or an expiry at most 4 blocks later.

**Test.** `sdk-typescript/test/chain-outage.test.ts`, "a height from before a suspend"; it failed before the fix. The real case then completed.

**Cost.** Such a step also loosens the bound on a header's chain height until the next fact, which matters only against a dishonest majority of that ledger.
