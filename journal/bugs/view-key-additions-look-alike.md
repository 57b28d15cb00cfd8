# `addLedgerViewKey` could complete for a key that reads only one wallet

**Status:** fixed

**Found by** the author of the TypeScript method. Both SDKs had it.

**How it showed.** `AddViewKey` and `AddLedgerViewKey` of one key share their ids, and had equal entries. When both were signed for one id, the call that lost took the other's entry for its own.

**Fix.** The entry of `AddLedgerViewKey` has the memo `Reads all wallets`, and both SDKs compare it. The call that loses now fails with a conflict. A new entry type was rejected, because released SDKs refuse one.

**Tests.** `FeedsTest.outcomeShowsWhetherAnAddedKeyCoversTheLedger` failed before the fix. `grants.test.ts` races both calls on a cluster.
