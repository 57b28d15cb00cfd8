# After a suspend, the Java SDK signed expired requests

**Status:** fixed.

**Found by** a review of the code.

**How it showed.** In a test whose chain and wall clock advance by 100 blocks while monotonic time stands still, the chosen expiry was in the past. No host was suspended.

**Cause.** `ChainClock` measured a height's age in monotonic time, which stops during a suspend.

**Fix.** A height is stale once the wall clock has gained 5 blocks on monotonic time. The client then asks the ledger, and the chain if the ledger's head is implausibly far ahead. The wall clock never raises an estimate.

**Test.** `ClientOutageTest.paymentAfterASuspendHasACurrentExpiry`, which failed before the fix, and `stepOfTheWallClockStopsNoPaymentWhileTheChainIsDown`.

**Cost.** After a suspend during which the chain advanced and then failed, a running client waits for the chain. Before, its payment expired.
