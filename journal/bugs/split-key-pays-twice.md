# A UUID that is a gateway split's key and the id of an SDK's split pays twice

**Status:** fixed for the gateway and `sendSplit`, one after the other; open for a `sendSplit` in flight, for `submitSplit` after `sendSplit`, and after a repair.

**Found by** an independent tester of [the fix for UUID keys](derived-id-pays-after-uuid-key.md), on real processes.

**How it showed.** `POST /splits` with the key K, and `sendSplit` with the id K, both paid, in either order and without a fault. Java's `submitSplit(K)` and the gateway conflict, but both pay after a repair has voided the first one's outcome.

**Cause.** Aliases relate request ids. `sendSplit` is a batch, which never uses K, but ids of parts that derive from it. A repair repeats only rows, whose ids derive from K or from the gateway's id.

**Fix so far.** The later call gets a conflict. The gateway names the batch's first part as an alias, in its lookup and its precondition. `sendSplit` looks up the first row of the split under K and under each alias, if it has rows to send.

**Cost.** One more lookup for `sendSplit`, and for a gateway's split whose key is a version 7 UUID.

| still open | obstacle |
| --- | --- |
| The gateway's split commits between the lookup of `sendSplit` and its part | The part needs the gateway's ids as its precondition. `PartSender` answers a cancelled part with the next one, so both SDKs would have to stop there. The precondition has room for two ids, which K's aliases fill |
| The batch's first part was cancelled, and a later one has paid | The gateway finds only the cancellation, and answers 402 `expired` (a tester, 4 of 4 runs). Parts have no last index to name |
| `submitSplit` follows a `sendSplit` with its version 4 id (a tester's `submit-split-pays-after-send-split`, 4 of 4 runs) | `SplitSender.listAliases` names the first part only for a gateway's key or a version 7 id. No fix was attempted |
| A repair has voided the first part, or the first row | Each sender would have to read all of the other's row ids: 256 per alias, or the slots of every recipient |

**Tests.** `GatewayIdTest.splitIsNotPaidAgainUnderTheGatewaysKey`, `gatewaysSplitIsNotPaidAgainUnderItsKey` and `repeats.test.ts`. `GatewayIdTest.splitInFlightIsNotPaidAfterTheGatewaysSplit` and `submitSplitPaysNothingAfterSendSplitWithItsId` are expected to fail.
