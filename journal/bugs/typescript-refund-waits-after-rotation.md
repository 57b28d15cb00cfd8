# TypeScript waited out its timeout for a refund that its replaced key could not read

**Status:** fixed.

**Found by** a developer, by reading, and shown on real processes.

**How it showed.** A payment to a wallet that is not open was debited, and the payer's key was rotated. `sendPayment` returned `unknown` after its whole timeout, where Java reports `refunded`. `waitForPayment` also waited if its key was replaced before it read the credit.

**Cause.** The lookups of a refund entry and of a request's credit retried `unauthorized`, even from a majority of the members.

**Fix.** That answer ends every `GetIncoming`. As in Java, the verified refusal then suffices for `refunded`, and `waitForPayment` throws `unauthorized`.

**Tests.** The two cases "its key is replaced before it reads" in `sdk-typescript/test/key-sequences.test.ts`. Both failed before the fix.

**Cost.** With a replaced key, `refunded` can precede the refund's entry in the balance.
