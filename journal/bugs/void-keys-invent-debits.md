# For 30 blocks after a declaration, two dishonest majorities can invent debits

**Status:** open. It was listed as a limit, although [its review](lost-debit-stalls-ledger.md#what-the-review-of-the-first-design-changed) names a fix.

**How it shows.** The majority of a void epoch certifies a credit that no wallet signed, and the peer's majority states that it processed it. The repair debits that wallet.

**Cause.** A credit carries no signature of its payer.

**Not built.** Each credit could carry the signed request. That adds at least 64 bytes to every cross-ledger payment, and a batch's Merkle path or all rows of a `MultiTransfer`.
It also fails for a signing key or grant that a void update installed, so the certificate would remain as a fallback.

**Test.** `ChannelRepairTest.repeatedDebitNeedsItsPayersSignature`.
