# A completed refund paid again after a repair

**Found by** a tester's script `refund-repeats-after-repair`.

**How it showed.** A refund was rejected in slot 0 and completed in slot 1. After a forced declaration its repeat paid again, from every client.

**Cause.** Clients stopped at the first id without an outcome. A repair repeats a debit, but not the failures before it. The same gap hid refunds from the sum and from `listRefunds`, made a paid request `refunded` or `unknown`, and removed its id from statements.

**Fix.** `SlotReader` reads [all ids of a sequence](../../docs/client-operations.md#sequences-of-ids), in both SDKs, and waits while the recipient's channel is held. It signs the first unused id, so concurrent refunds still contend for one.

**Cost,** now [only after a declared base](concurrent-requests-exhaust-heap.md). Each new refund or payment of a request asks the members for about 256 ids in one poll, beside one linearizable read. In four alternating runs of the TypeScript SDK on a shared machine, the median payment of a request went from 13-21 ms to 22-30 ms, and the median refund from 13-23 ms to 27-33 ms. A request that has failed for good has the status `unknown` while its payer's ledger cannot commit.

**Other designs.** The ledger cannot restore a rejection, of which no copy exists. Signing after the last used id would leave the gap to an older client. Reading on only after a failure would debit a request a second time before the refund.

**Not covered.** A client of 0.3.0 sends a batch's rows singly, so a repair can void a rejected slot above a paid one; only the review of similar payments finds that row.

**Tests.** `InterruptionTest`, `RepairedRepeatTest`, `interruptions.test.ts`, and a case of `statements.json`.
