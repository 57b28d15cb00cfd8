# Chosen ids without a lookup in TypeScript

**Status:** an outcome now names its request by a [nonce](#the-nonce), and the SDK sends a chosen version 7 id without a lookup. Two earlier designs were reverted.

**Problem.** The members check every id, so the lookup before a chosen id's signature is not needed for safety. But it also decided `isRepeat`,
which this SDK documents and Java's `sendPayment` never set. An outcome does not show which signature made it.

| option | result |
| --- | --- |
| Keep the lookup | 1,008 to 1,087 payments/s, against 1,494 to 1,727 with ids that the SDK chooses |
| Drop it, and `isRepeat` | Breaks programs that count results. |
| Compare the outcome's time with the call's | A leader with another clock makes a new payment look like a repeat. |
| Compare the outcome's height with the newest that the client has verified | Built in `593f8dcb`, and reverted: without any fault, a call just after another process's could lack `isRepeat`. |
| Send a `GetHead` or a linearizable read beside the `Submit` | Not built. A node queues them separately, so the payment can overtake them and look like a repeat. |
| Send a `MultiTransfer` of one row, whose nonce names the call | Not built. The receipt takes another round trip, and a rejection would not use up the id. |
| Let `Submit` ask for `CONFLICT` in place of an earlier outcome | Built in `017bb548`, together with the heights, and reverted after a [review](#review) |

**Rule of `017bb548`.** If a submission to the ledger has committed in the last 500 ms, the SDK signs a version 7 id at once and sets `refusesRepeat`. After `CONFLICT` it resends the request without that flag.
The result is a repeat if its height was verified before the call, or if the conflict came while no other attempt of the call can have applied.
Without that last condition, a payment whose answer was lost would be a repeat of itself. An idle client keeps the lookup, since a frozen ledger answers no `Submit`,
and so does a call with `onSigned`, which must not get a request for a used id.

**Its author's argument.** Only for an outcome above the verified height, and so of about the last 500 ms, `isRepeat` is the leader's word, and is absent if the call's first answer was lost.
No single round trip can do better: after a lost answer, the ledger holds the same entry whether this signature or another made it. The status and the receipt are proven in every case.

## Review

A model that wrote none of it found that the rule weakens the manual of 0.3.0: "a result that already existed has `isRepeat`". The lookup had proven that flag by a majority's statement.

| Fault | Result on a real cluster | Test in `repeats.test.ts` |
| --- | --- | --- |
| One lost answer, after another process has finished the payment | The repeat lacked `isRepeat`, so a program that counts results counted it twice | "a lost answer neither hides a repeat nor makes one" |
| A leader that saves a request and answers `CONFLICT`, or a proxy that sends it twice | A new payment had `isRepeat`. The argument above missed this case, which has no time limit | "a new payment is no repeat, although the leader saves it…" |

The lookup avoids both, so the weaker promise was no limit. `Submit.refusesRepeat` is removed with the rule.
One round trip would be sound if an outcome named its signature, such as by a nonce of the request in the certified entry.

## Results of `017bb548`

Payments per second in three alternating rounds after a warm-up, on 3 cores shared with 6 nodes. `time-chosen-ids.ts` has one wallet, and `ChosenIds.java` one per worker.

| client | ids of the SDK | chosen ids | ratio |
| --- | --- | --- | --- |
| TypeScript, 256 workers | 1,792; 1,679; 1,847 | 1,665; 1,716; 1,814 | 93%, 102%, 98% |
| TypeScript, 16 workers | 538; 610; 587 | 575; 559; 616 | 107%, 92%, 105% |
| Java, 256 workers | 2,336; 2,498; 2,218 | 2,655; 2,434; 2,366 | 114%, 97%, 107% |

## The nonce

Both reverted designs inferred `isRepeat` from times or from a leader's word. Only the certified result can prove which signature applied, but released SDKs fix the encoding of entries, rejections and proofs.

| where the nonce goes | verdict |
| --- | --- |
| The entry's salt | Not built. Only the whole entry opens it, and that would show the balance to whoever replays a `Submit`. |
| The header's `readsRoot` | Not built. That tree proves that a nonce is present, and a repeat needs proof that it is absent. |
| A result of its own, with a second proof | Not built. It needs a new answer, and again a proof of absence. |
| A result of its own, as the outcome's sibling in the Merkle tree | Chosen (`c602dc26`). Every proof already has that sibling's hash, so one comparison proves either answer. No call or answer changes. |

It costs one or two leaves of 17 bytes, and only for a request with a nonce. Of concurrent calls, exactly one now lacks `isRepeat`. The review's two tests pass unchanged.
As in Java, a call also looks its id up after 500 ms, because a frozen ledger answers no submission. The checks that only an unused id must pass, such as the fee's, run first, and if one fails the call takes the lookup.

**Trap.** A `Rejection` holds its request, and released SDKs refuse an unknown field in it. So results hold the request without the nonce.
`ChannelHistory` compares the two, and would have derived a credit for a rejected transfer. `RequestNonceTest` covers that.

At first, a debit that a repair repeats [had no nonce](bugs/repeated-debit-lacks-nonce.md).

Chosen ids' rate relative to generated ones, in the rounds after the warm-up, with 256 workers and 7 operators:

| SDK and method | one wallet | 256 wallets |
| --- | --- | --- |
| TypeScript with the lookup; 12 cores, turns of 4 s | 80%, 88%, 80% | 52%, 55% (the third round timed out) |
| With the nonce, the same | 91%, 103%, 87% | 82%, 125%, 95% |
| With the nonce; 32 cores of a contended host, turns of 4 s | 98%, 88%, 103% | 96%, 83%, 92% |
| With the nonce; 12 cores, 8 turns of 1 s per round | 96%, 89.9%, 90.1% | 97%, 95%, 93% |
| Java; 12 cores, then 32 | | 107%, 94%, 104%; 97%, 102%, 99% |

Turns of 4 s mostly measured the host's other load, so the script now has short ones. The mean of the last TypeScript run is 94%.
The likely rest is two more SHA-256 hashes in JavaScript per payment, of the nonce and of the path's additional level. That was not profiled.

### Review of the nonce

A model that wrote none of it found no wrong `isRepeat`, conflict or second payment on a real cluster. It tried 400 ids with four equal calls each and 100 with four different ones, while two clients lost 30% of their answers;
ids dated 400 days before and after the present; a new client, a rotated key, withdrawals, refunds, and a batch's row id. The SDK of 0.3.0 repeats such payments and verifies their receipts, which hold only the nonce's hash.

One behaviour had changed. With a replaced key the lookup threw `unauthorized`, and a submission is `unknown`, so a loop that repeats after `unknown` never ended. After that answer a wallet now looks its ids up again.
