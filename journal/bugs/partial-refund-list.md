# A timeout cut off the list of refunds and its sum

**Status:** fixed.

**Found by** an independent tester of histories, under load, and repeated by a developer on a real cluster.

**How it showed.** After three refunds of 100, TypeScript's `listRefunds` returned a `refundedAmount` of 100 or 200 if its timeout was short, and 100 if the payer's ledger was unreachable.
`refundPayment` still kept the total within the payment, but a merchant could have made a partial refund again under a new id.

**Cause.** Each refund was followed to the payer's ledger before the next slot was read. A timeout there made the refund `unknown`, which ended the list.

**Fix.** The call reads every slot on the merchant's own ledger, and throws if that times out. Only then does it confirm the refunds. An unconfirmed one is `unknown`, and counts in the sum.
Throwing in that case too was rejected: the web wallet would keep showing its earlier list. Java and the command line have no such list.

**Cost.** None.

**Test.** `timeouts.test.ts`, "listRefunds counts the refunds that follow an unconfirmed one".
