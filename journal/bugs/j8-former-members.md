# Former members could forge proofs for 30 blocks (J8)

**Status:** a limit for a client with an outdated route. Fixed for every client that knows of the epoch's end.

**Found by** an earlier review ([member-statements.md](../member-statements.md)). A developer found the case of the cached route. Both were shown against a mock network only.

**How it showed.** For 30 blocks after an epoch, a receipt that only its former majority had signed verified. Later, the Java SDK asked the members of its cached route to confirm it, who could be the same former members.

**Cause.** Both SDKs trusted such members while they could be convicted. `verifyReceipt` in Java refreshed the epoch, but not the route.

**Fix.** Every proof of an ended epoch, except of its recorded end, needs a majority of the current members. Java polls no route whose epoch it knows to have ended.

**Idle clients.** The first call after up to 10 (Java) or 30 (TypeScript) idle blocks still used the old route, and Java waited only a twentieth of a block for the chain.
Both now wait if the route is 2 blocks old, until a fifth of a block (at least 1 s) after the query's start. So a silent chain delays only the first calls. It costs one round trip to the chain after an idle period.
Tests: `EndedEpochAnswersTest.firstCallAfterAnIdlePeriodLearnsOfTheHandover`, and "the first proof after an idle period" in `statements.test.ts`.

**What remains.** A client that has not learned of the end takes the former members for the current ones: during a chain outage, or within 2 blocks of the end.
Closing that needs the chain for every answer, and payments must go on without it. The check of a receipt always asks the chain. The chain itself still accepts an ended epoch's certificate for 30 blocks ([chain.md](../../docs/chain.md)).

**Why the rest is a limit.** The forgery needs a certificate, so a majority of one epoch's members. The promises assume an honest majority in each quorum, and the same coalition could have certified anything while it served.
Nor can a client do better. To a client that reaches only the former members, a chain outage without a handover and a hidden handover look the same. Refusing both would stop all payments in every chain outage.
What is guaranteed: the check of a receipt asks the chain, and fails if it cannot.

**Tests.** `DishonestNodeTest`: `formerMembersForgeNoReceiptInTheFirstBlockAfterTheirEpoch` and `formerMembersOfACachedRouteConfirmNoReceipt` failed before the fix, as did "a proof of an ended epoch" in `statements.test.ts`.
`formerMembersForgeNoReceiptForAClientThatCannotReachTheChain` replaces the expected failure, with its trigger.

**Cost.** Right after a handover, a proof of the old epoch waits for one poll, and for a majority of the new members to hold that update.

## Independent check

**Accepted, as outside the brief.** Every forged answer needs a majority of one quorum. Three fixes were considered:

- Ask the chain for each answer. The former members then need only an outage of the chain, unless payments stop in every outage.
- Have members erase their keys after an epoch. A dishonest member keeps them.
- Have the witnesses sign each answer. That moves the assumption to another former majority, and adds a round trip to every read.

A quorum must therefore keep its honest majority after its epoch too, for as long as a client can hold its route. The README says so.
