# An Idempotency-Key was not the request's id

**Found by** a tester's script `idempotency-key-is-not-the-id`.

**How it showed.** `wallet pay --id KEY` paid again what the gateway had paid under a version 4 key, and so did `wallet refund --refund-id KEY`.

**Cause.** The gateway hashes every key but a version 7 UUID. The mapping cannot change, and the manual denied it.

**Fix.** `gateway request-id` prints the id, which is safe in every case. For the key itself, the command line and the gateway each look for the other's id before a payment, capture or withdrawal (`resolveId`). Both SDKs take a refund id and its gateway id for one refund; the slots make that exact.
After a wallet's recovery, the gateway reads a debited payment with its content as the credential, and no longer answers 409. Other requests still do.

**Cost.** One more poll of the members for a UUID that is not of version 7. With the key as `--id`, a request that is still in flight under the other id is not found.

**Tests.** `GatewayIT.commandLineAndGatewayApplyAKeyOnce`, `refund-names.test.ts`.
