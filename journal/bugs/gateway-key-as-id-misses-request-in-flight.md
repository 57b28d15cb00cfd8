# A gateway's key as `--id` misses its request in flight

**Status:** fixed.

**Found by** the developer who made each side look up the other's id.

**How it shows.** The gateway has signed a payment under the id that it derives from a version 4 key. A command with that key as its `--id` finds no outcome, and pays under the key itself. Both apply. The id from `gateway request-id`, or a version 7 key, is safe.

**Cause.** The ledger orders requests only by id, these have two, and no read shows a signature in flight.

**What was considered.** None of these was built.

- The gateway signs such a key as its id. Then a copy of 0.4.0 and a new one pay one request twice during an upgrade.
- The command signs the derived id. Then it pays beside an SDK or a command of 0.4.0 with the same id.
- The command first cancels the derived ids. That adds two requests to each such payment, and a gateway of 0.4.0 would answer 402 for a paid key.

**Fix.** Each side signs the other's ids as a [precondition](../../docs/ledger.md#preconditions). The ledger cancels the later request, and its client returns the outcome of the earlier one. A lookup prefers any other outcome to a cancellation.
Consuming both ids was rejected: it would save a second result for every such payment. [A later command with the derived id](derived-id-pays-after-uuid-key.md) needed another fix.

On a real cluster, a command and the gateway sent each of 10 keys within 45 ms of each other. They made 18 payments before the fix and 10 after it, in one run each.

**Cost.** One or two hashes on each replica for a request with such a key. A version 7 id has no alias, and so no precondition. No call is added.

**Tests.** `GatewayIdTest.keyAsAnIdIsNotPaidBesideTheGatewaysRequestInFlight`, in both orders, and `PreconditionTest`.
