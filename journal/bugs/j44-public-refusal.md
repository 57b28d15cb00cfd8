# Any payment credential opened a refusal

**Status:** fixed

**How it showed.** The promise checker found it with [seed 505](../promise-check.md), and was then changed to excuse it. A stranger could count through a channel's messages and read which were refunded, and why.

**Cause.** The node computes a result's credential from the result, and a refusal does not hold the transfer.

**Fix.** The node takes the transfer from the delivery in the refusing update, which it stores anyway, so old refusals are covered and no format changed. Another credential gets the same 401 as for a credit. The checker's exemption is deleted.

**Cost.** Reading a refusal loads its update's body, unless the ledger's previous one was in the same update. A program that sent an arbitrary token must send the transfer's, as both SDKs do.

**Tests.** `ReadAuthorizationTest.refusalNeedsItsOwnPaymentCredential` failed before the fix. `RefusedPaymentTest` compares the credential with the payer's.
