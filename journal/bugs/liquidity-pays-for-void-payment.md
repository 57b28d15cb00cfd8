# A liquidity provider pays for a void local payment

**Status:** open. No fix is known.

**How it shows.** A declaration voids a local payment whose payee has passed the money to another ledger. The repair [advances](../../docs/ledger.md#advances) that amount from the liquidity.
The local payer keeps it, and the payee owes it.

**Cause.** Every copy of the local payment is lost, so no record names its payer.

**Not built.** The payer and the payee may hold the receipt, whose certificate proves the void payment. A step that repeats it from a receipt would need the same trust in void keys as [a cursor](void-keys-invent-debits.md).
Today the payer can sign the same id again, which repays the advance.

**Test.** `ChannelRepairTest.lostLocalPaymentCostsNoLiquidity`.
