# During a chain outage, an idle TypeScript client could not read

**Status:** fixed.

**Found by** a reader of the code, as a lead. A developer reproduced it on a real cluster.

**How it showed.** After 1,500 idle blocks and a stop of the chain, `getBalance` timed out after 6 blocks, the default ratio, with `the credential has expiry=900; expected 1541..2081`.

**Cause.** A read grant's expiry comes from the known chain height. Without the chain, that advanced only by 8 relayed blocks per failed route query.

**Fix.** A reader that signs a grant from a stale height also asks the chain and the members for a current one, and its retry uses the new height.

**Test.** `sdk-typescript/test/chain-outage.test.ts`, "a read renews its expired grant"; it failed before the fix. The real case then answered.

**Cost.** One `GetHead` per member at the first read after 5 idle blocks.
