# A conflict named an unused id, which then paid again

**Status:** fixed.

**Found by** an independent tester of [the fix for UUID keys](derived-id-pays-after-uuid-key.md), on real processes.

**How it showed.** `pay --id K` applied. The gateway's 409 for the key K with another memo named its derived id D, whose status was unknown, and `pay --id D` paid again.
`gateway request-id` printed such an unused id for K in mixed case.

**Cause.** The conflict named the request's id, and not that of the outcome. A key in mixed case has two ids, of which neither finds the other.

**Fix.** Both SDKs name the id under which the outcome is saved. `gateway request-id` refuses a UUID in mixed case, and names both ids, as does the gateway after a key change.
Dropping the gateway's alias for such a key would give it one id, and would make a command followed by the gateway [pay twice](key-case-pays-twice.md) too.

**Tests.** `GatewayIdTest.conflictNamesTheIdThatHasTheOutcome`, `GatewayTest.uuidKeyInMixedCaseHasNoSingleClientId` and `repeats.test.ts`.
