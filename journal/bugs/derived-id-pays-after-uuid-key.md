# A gateway's derived id pays again after its UUID key

**Status:** fixed, except for [`deriveId`](derived-charge-id-pays-twice.md), [splits](split-key-pays-twice.md) and [keys in mixed case](key-case-pays-twice.md).

**Found by** an independent tester of [the fix for requests in flight](gateway-key-as-id-misses-request-in-flight.md), on real processes.

**How it showed.** K is a version 4 `Idempotency-Key`, and D the id that the gateway derives from it. Without a fault, `pay --id K` applied, and `pay --id D` paid again, with D from `gateway request-id`. Both SDKs paid K again after the gateway.

**Cause.** Users had two names for one key. K reached D only in three commands, which computed it themselves. D is a hash, and reaches nothing.

**Fix.** K is the name that clients use. Both SDKs derive its aliases wherever they sign or look up an id, so the commands' own resolution, `resolveId` and its timer are gone. Grants, holds and releases follow the same rule.
`gateway request-id` prints K, and so does the advice to repeat a command under a grant, which named the id in its scope. Since [a later fix](conflict-names-derived-id.md), a payment's D appears only as the id of an outcome that is saved under it, or for a key in mixed case. A refund has D in its memo, and a split as its id. A D that someone hashes by hand is still an id of its own; no release has printed or documented one.

| rejected option | reason |
| --- | --- |
| The gateway signs K | A copy of 0.4.0 that gets the retry pays again, and SDKs would still miss that release's payments |
| The ledger consumes both ids | A second result per payment. It covers neither the payments of 0.4.0 nor a debit that a repair repeats |
| Nodes fall back from K to D in their index | They cannot relate the two under a grant, whose ids are hashed into its scope |

One key went through 14 ordered or concurrent pairs of the gateway, that of 0.4.0, the command line and the TypeScript SDK, as a payment and as a charge of a mandate.
On a real cluster, 10 of those 28 were paid twice before the fix, and none after it.

**Cost.** Such an id adds two ids to the poll that it needed anyway, and a precondition to its request. Version 7 ids are unchanged.
With 1,000 concurrent payments under version 4 ids, one Java wallet completed 11,947, 13,055 and 12,650 a second before, and 11,274, 11,378, 11,169 and 10,234 after, in alternating runs on 12 cores.

**Tests.** `GatewayIdTest`, `GatewayTest.clientIdOfAUuidKeyIsThatKey`, `GatewayIT.commandLineAndGatewayApplyAKeyOnce` and `repeats.test.ts`.
