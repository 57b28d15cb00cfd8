# Under a grant, the derived form of a UUID key pays that key again

**Status:** open for a program that calls `deriveId` itself; fixed for the ids that results have.

**Found by** an independent tester of [the fix for UUID keys](derived-id-pays-after-uuid-key.md), on real processes.

**How it shows.** The gateway charges a mandate with the version 4 key K, and a charge with the id `deriveId(K)` pays again. Both SDKs and `pay --json` returned that id with `unknown`.

**Cause.** The gateway's outcome is under `deriveId(D)`. `deriveId(K)` is a hash, so it has no aliases.

**Fix so far.** If K has aliases, an `unknown` result has the id K, and any other the id of its outcome. No result has an unused derived id.

| option for the rest, not built | reason |
| --- | --- |
| `deriveId(K)` returns the gateway's id | It would miss every charge that an SDK has sent with K, also those of 0.4.0 |
| The request that applies saves a cancellation under its aliases | A client of 0.4.0 would read `expired` for a paid key, and the charges of that release stay uncovered |
| The gateway signs `deriveId(K)`, with its old id as an alias | It is the smallest fix, but a copy of 0.4.0 that gets the retry pays again. The upgrade steps replace all gateways at once, but an operator who misses one would pay twice for every version 4 key |
| The SDKs refuse a derived id that has no outcome | It does not show whether its origin has aliases, so this also refuses every new charge of a program that derives a version 7 id first, as 0.4.0 documents |
| The ledger treats the `unusedIds` of an applied charge as used, and answers their lookups with its outcome | It needs a new result in both SDKs' verification, and leaves the charges of 0.4.0 uncovered |

**Tests.** `GatewayIdTest.unknownChargeHasAnIdThatFindsTheOutcomeOfAnAlias` and `repeats.test.ts`. `GatewayIdTest.derivedIdOfAKeyFindsTheGatewaysCharge` is expected to fail.
