# Chosen ids without a lookup in TypeScript

**Status:** both designs without a lookup are reverted. The TypeScript SDK looks up every chosen id, and reaches about 62% of the rate of generated ones. The target was 90%.

**Problem.** The members check every id, so the lookup before a chosen id's signature is not needed for safety. But it also decided `isRepeat`,
which this SDK documents and Java's `sendPayment` never set. An outcome does not show which signature made it.

| option | result |
| --- | --- |
| Keep the lookup | Chosen. 1,008 to 1,087 payments/s, against 1,494 to 1,727 with ids that the SDK chooses |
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
One round trip would be sound if an outcome named its signature, such as by a nonce of the request in the certified entry. That changes the format, and was not built.

## Results of `017bb548`

Payments per second in three alternating rounds after a warm-up, on 3 cores shared with 6 nodes. `time-chosen-ids.ts` has one wallet, and `ChosenIds.java` one per worker.

| client | ids of the SDK | chosen ids | ratio |
| --- | --- | --- | --- |
| TypeScript, 256 workers | 1,792; 1,679; 1,847 | 1,665; 1,716; 1,814 | 93%, 102%, 98% |
| TypeScript, 16 workers | 538; 610; 587 | 575; 559; 616 | 107%, 92%, 105% |
| Java, 256 workers | 2,336; 2,498; 2,218 | 2,655; 2,434; 2,366 | 114%, 97%, 107% |
