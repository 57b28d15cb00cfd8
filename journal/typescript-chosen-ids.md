# Chosen ids keep their lookup in TypeScript

**Problem.** The members now check every id, so the lookup before a chosen id's signature is not needed for safety. But it also decided `isRepeat`,
which this SDK documents and Java's `sendPayment` never set. The answer to a `Submit` does not say whether its outcome is new.

| option | result |
| --- | --- |
| Keep the lookup | 1,008 to 1,087 payments/s, against 1,494 to 1,727 with ids that the SDK chooses |
| Drop it, and `isRepeat` | Breaks programs that count results. |
| Compare the outcome's time with the call's | A leader with another clock makes a new payment look like a repeat. |
| Drop it while the wallet's other submissions are being answered, and compare heights | Built in `593f8dcb`, and reverted: 1,707 to 2,092, against 1,803 to 2,086 |

An outcome at or below a height that was verified before the call is a repeat for certain. One above it is new, unless another process committed it after
that update, which was received at most 100 ms before the call. That exception is a wrong answer: a call that follows a completed one could lack `isRepeat`, which the manual promises. So the lookup stays.

The figures are of 256 workers on one wallet, three alternating runs of 4 s each, on 3 cores shared with 7 nodes. With 16 workers, chosen ids reach 464 to 545 against 610 to 656.

**Next.** Add a call that submits a request and also says whether the ledger already had its outcome. The SDK can then drop the lookup for every version 7 id.
