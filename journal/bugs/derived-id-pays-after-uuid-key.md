# A gateway's derived id pays again after its UUID key

**Status:** open.

**Found by** an independent tester of [the fix for requests in flight](gateway-key-as-id-misses-request-in-flight.md), on real processes. It is no regression.

**How it shows.** K is a version 4 `Idempotency-Key`, and D is its id from `gateway request-id`.

- Without a fault: `pay --id K` applies, the gateway answers K with 200, and `pay --id D` pays again, in 4 of 4 runs.
- `pay --id K` applies, and the gateway is killed with its request in flight. `status --id D` is unknown, and `pay --id D` pays again, in 2 of 2 runs. If the gateway survives, its cancellation commits and K is paid once.
- The gateway pays K, and the TypeScript SDK, which has no aliases, pays the id K again, in 4 of 4 runs.

**Cause.** The request that applies does not consume its aliases. D has an outcome only if a request under D commits its cancellation, and D is a hash that does not reveal K.

**Proposed fixes.** Neither was tried, for lack of time.

- The ledger consumes both ids. That removes the cause, and stores a second result for each such payment.
- `gateway request-id` prints a UUID key itself, from which the command computes both ids. That does not cover an id D that was computed elsewhere, or the SDK.

Until then, [the manual](../../docs/gateway.md#outcomes-and-retries) tells users to give K as `--id`.

**Test.** `GatewayIdTest.derivedIdIsNotPaidAfterItsKey`, expected to fail.
