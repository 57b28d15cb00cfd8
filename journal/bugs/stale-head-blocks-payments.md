# One old header made the Java SDK sign expired requests

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** With the chain down, a leader replayed an old head, and no payment of a new client completed. Honest nodes caused the same when its first call looked up an old payment. The tester's script was lost; a mock network repeats it.

**Cause.** Every verified header made the clock fresh, although nothing proves its age.

**Fix.** Only a chain fact, a linearizable read or the heads of a majority of the members do. Concurrent calls share one such poll. TypeScript had the [same mistake](typescript-replayed-head.md).

**Tests.** `DishonestNodeTest`: `replayedHeadSetsNoExpiry` and `outcomeOfAnOldPaymentSetsNoExpiry`; both failed before the fix.

**Cost.** During a chain outage, one `GetHead` per member every 5 blocks, and a majority must answer before a signature.
