# Payments stop after 30 blocks if only the clients reach the chain

**Status:** fixed.

**Found by** an independent tester of recorded histories. A developer reproduced it on a real cluster.

**How it showed.** Every node was partitioned from the chain, which kept running and answered the clients. After 15 blocks, payments completed. After 35, the TypeScript SDK returned `unknown` and `wallet pay` exited with 4, both with `expiry_too_far`.
Reads worked, and the overview said `serving`. In the tester's load run, all such payments ended after the partition healed, and no money was lost. With the chain stopped instead, both clients paid.

**Cause.** Both SDKs set a request's expiry to the chain's height plus 30. A ledger accepts at most 60 above its own chain height, which stops during the partition.

The same mistake stopped a Java batch after 15 blocks, whose absences the members could not prove, and every read after 180 to 360 blocks, by its credential's expiry.

**Fix.** Before it signs, each SDK's `LagDetector` looks for a header of the ledger that admits the expiry. If the heads of a majority stay too low while they rise, it uses their chain height plus 60
([the rule](../../docs/client-calls.md#a-ledger-that-lags)). The command line and the web page use the SDKs. No rule of a ledger changes, and a repeated id still needs its absence below `expiry - 60`.

| option | verdict |
| --- | --- |
| Sign again after `expiry_too_far` | The first signature becomes valid later, perhaps after the ledger's state has forgotten the id. |
| Trust one node's head | A replayed head would expire every request. |
| Trust a majority's heads without seeing them rise | A stalled ledger resumes at the chain's height, so requests that complete today would expire. |

**Cost.**

- A client without a header of the last 30 blocks makes one more round trip before a payment. It [waits for a ledger that is stalled or unreachable](lagging-ledger-strands-payment.md).
- During such a partition, a client's first payment waits for the ledger's next update, which takes up to 0.4 blocks on an idle ledger.
- A request with a lowered expiry that is still uncommitted when the partition ends may expire.
- An id that was signed without the limit, and repeated with it, has a first signature that can outlive the state's memory of the id. [The members' index of the history](j5-repeated-id.md) refuses it then.

**Tests.** `LaggingLedgerTest` and `lagging-ledger.test.ts`.
