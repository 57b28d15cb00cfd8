# A payment request's id was in neither its receipt nor the history

**Found by** a tester.

**How it showed.** `receipt verify` and `wallet history` printed an id that differs from that of `wallet request` in its last byte.

**Cause.** A payment has the id of its attempt.

**Fix.** Both print `request` for a credit, if its ledger proves that it has paid that request.

**Rejected.** Deriving it from the id's form, which a payer can choose, and which 1 in 256 derived ids has.

**Cost.** One lookup per such credit. If the ledger does not answer in 10 s, the command warns and omits the id.

**Tests.** `BusinessIT.checkoutIsPaidOnceAndRefundedInParts`.
