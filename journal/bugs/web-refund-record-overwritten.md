# Refunds from two tabs overwrote each other's stored record

**Status:** fixed.

**Found by** a reader of the code, as a lead. A developer reproduced it in Chromium against a real cluster, and an independent tester of the clients did so with one tab.

**How it showed.** Two tabs signed refunds of 30 and 20 of one payment while the ledger was unreachable. The ledger paid 30, and the page listed one refund: 20, completed.

**Cause.** Both refunds take the first free slot, and so have one id, by design. `attempts.ts` stored a payment under its id alone.

**Fix.** The record's key has the wallet, id, amount and memo, so each refund has its own status. A completed record keeps `isRepeat`, so that the second of two equal refunds is not listed as another payment.
Records under the old keys are still read and finished.

**Test.** `web/test/wallet-attempts.ts`, "two tabs that sign refunds"; both cases failed before the fix. The first version of the test blocked the second tab too late, so that tab finished the first refund and both were rightly paid.

**Cost.** None.
