# A delayed request undid a later key change

**Status:** fixed.

**Found by** an independent tester of the clients. A developer found the same for recoveries.

**How it showed.** `addViewKey` timed out, a repeat and a revocation completed, and then the first request arrived: the key read the wallet again. In the same way, a delayed recovery replaced the key of a later one.

**Cause.** Each key change had a random id, so an abandoned signature stayed valid for 30 blocks, whatever happened meanwhile.

**Fix.** In both SDKs, the additions and removals of one view key share a sequence of derived ids, and so do the changes that one recovery key signs. A change takes the first id without an outcome, and the next after a conflict.
Once it has applied, every earlier signature's id is used. This needs no ledger rule. The signing key's own rotation keeps a random id: it invalidates that key's other requests anyway, and a thief who holds the key could consume a predictable id.

**Tests.** `sdk-typescript/test/repeats.test.ts`: "a delayed addViewKey", with and without the repeat, and "a delayed recovery" failed before the fix. "a revocation whose id" covers the conflict.

**Cost.** One lookup per earlier change of that key, and a proof of absence, which waits while the members backfill their history. A client of the HTTP API gets the guarantee only with these ids.

**Java.** `WalletRepeatIT.delayedKeyChangeUndoesNoLaterOne` failed before the fix. `view-key revoke` also accepts the file of a view key whose addition is still in flight.
