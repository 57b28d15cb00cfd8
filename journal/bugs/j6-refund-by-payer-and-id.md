# A refund by payer and id took the earliest of several credits

**Status:** fixed.

**Found by** a protocol review ([protocol-review.md](../protocol-review.md)), which left it as a documented limit.

**How it showed.** A payer with a dishonest leader applies one id twice, for 900 and then for 10. The shop refunds "the payment" by payer and id, without an amount, and pays 900.

**Cause.** `GetIncoming` returns one credit, and cannot prove that it is the only one.

**Fix.** In both SDKs, a refund that takes its amount from such a lookup reads the verified history before it signs. Another credit with that payer and id and a different amount is a conflict, which names both amounts.
A repeat is recognized first, so it is never refused. A refund with an amount pays exactly that, bounded by a real credit, and needs no check.

**Test.** `sdk-typescript/test/repeats.test.ts`, "a refund without an amount"; it failed before the fix. It runs on a real cluster, but appends the second credit to the history itself, because honest nodes apply no id twice.

**Cost.** That form of refund reads the whole history. A large wallet should pass the amount, the entry or a request's id. Credits with one payer and id still share their refunds.

**Java.** `Wallet.refundInFull` and `wallet refund` follow this rule: `RefundTest.fullRefundByIdIsRefusedIfThePayerUsedTheIdForAnotherAmount`.
