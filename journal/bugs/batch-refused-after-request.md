# The payment of a request made later batches look paid

**Status:** fixed.

**Found by** an independent tester of the Java SDK and the command line.

**How it showed.** After a wallet paid a payment request, unrelated rows that shared two fields with it were refused for ever.

**Cause.** Every version 8 id outside a named batch counted as a possible row of release 0.2. The ids of such payments and of their refunds have version 8.

**Fix.** That rule skips an id that ends in `0001` to `0008`, and a debit with a refund's memo, unless the debit predates format 3. The rule for equal amounts within 5 days still covers them.

**Test.** `ReservedIdTest.requestPaymentAndItsRefundAreNoRowsOfAnEarlierRelease`. It failed before the fix.

**Cost.** One in 8,192 rows that release 0.2 paid on an upgraded ledger is not recognized; any other row of its batch still is. A request that was paid at its ninth attempt or later still causes the refusal.
