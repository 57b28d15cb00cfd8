# A payment that a repair repeated was reported as a repeat

**Status:** fixed

**Found by** the author of [the nonces](../typescript-chosen-ids.md).

**How it showed.** After a declared base, a repair repeats a debit from its credit, which had no nonce. A TypeScript call that had missed the first outcome then reported `isRepeat` for its own payment, so a program that counts results never counted it.
The Java SDK signs no nonce, and sets `isRepeat` only after a lookup.

**Fix.** A credit carries its request's nonce, and the repair saves it again. That costs 18 bytes per message of such a payment. The chain's record of a paid withdrawal has none, so a withdrawal keeps the lookup.
A mark on repeated debits was rejected: the client could not tell a repair during its call from an earlier one.

**Tests.** `RequestNonceTest.debitThatARepairRepeatsKeepsItsNonce` failed before the fix. `repeats.test.ts` checks the withdrawal's lookup.
