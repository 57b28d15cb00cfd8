# During a chain outage, an idle TypeScript client signed expired payments

**Status:** fixed.

**Found by** an independent tester of the TypeScript SDK.

**How it showed.** After 60 idle blocks and a stop of the chain, payments and refunds ended as `expired`, although every node ran.

**Cause.** After a failed route query, a node relays the 8 blocks that follow the cached route. `ChainClock` stamped their old heights with the current time, so the sender did not ask for the ledger's head.

**Fix.** A relayed block is only a lower bound. It never makes an estimate, and it discards one that is below it.

**Test.** `sdk-typescript/test/chain-outage.test.ts`, "an old block that a node relays"; it failed before the fix.

**Cost.** One `GetHead` per member before the first signature after an idle period.
