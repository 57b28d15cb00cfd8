# The id that loses the race for a key is reported as expired

**Status:** fixed.

**Found by** a tester of [the fix for that race](gateway-key-as-id-misses-request-in-flight.md), on real processes.

**How it shows.** A command and a gateway send one key at once, and the command wins. `wallet status` and `wallet pay` with the id from `gateway request-id` say "expired" and ask for a new id, which pays twice. If the gateway wins, TypeScript's `getStatus` of the key says the same.

**Cause.** The ledger saved a plain cancellation under the loser's id. Only a caller that knew both ids found the payment, and a derived id does not reveal its key.

**What was considered.** Aliases in every lookup cannot invert the hash. Documenting the lookup by key would leave the wrong answer.

**Fix.** The saved cancellation keeps the used id as its precondition. Both SDKs follow it wherever they finish an outcome, and compare a repeat's content with the request that has applied. The result has that request's id.

**Cost.** A change of the unreleased format 5. Clients of 0.4.0 cannot decode such a cancellation, so they get no status for that id.

**Tests.** `PreconditionTest.onlyTheFirstOfTwoRequestsThatNameEachOtherApplies`, `GatewayIdTest.keyAsAnIdIsNotPaidBesideTheGatewaysRequestInFlight` and `cancelled-alias.test.ts`.
