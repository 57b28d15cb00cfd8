# Clients signed a route's fee as their maximum

**Found by** a tester's scripts `idle-client-signs-old-fee` and `fee-decrease-rejects-payments`.

**How it showed.** A payment ended as `fee_too_high`, far below the caller's limit, and used up its id: an idle client's first one after an increase, and every one after a decrease that the ledger's nodes had not seen.

**Cause.** `maxFee` was the fee of a cached route, whereas the ledger charges that of its own chain height.

**Fix.** Every payment of both SDKs signs the caller's limit, and a request with rows the lowest of theirs. The route's fee only decides whether to refuse before signing. A batch reads it after its other lookups.

**Cost.** A payment can cost more than `getFee` showed, up to its limit.

**Tests.** `NetworkClientTest.everyPaymentSignsTheLimitAsItsMaxFee`, `files.test.ts`, `batches.test.ts`.
