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
| The gateway signs `deriveId(K)` | A copy of 0.4.0 that gets the retry pays again |

**Tests.** `GatewayIdTest.unknownChargeHasAnIdThatFindsTheOutcomeOfAnAlias` and `repeats.test.ts`. `GatewayIdTest.derivedIdOfAKeyFindsTheGatewaysCharge` is expected to fail.
