# A refunded payment empties the operator's account although no repeat can fit

**Status:** fixed. A payment that the account can cover [still locks funds](j21-payments-lock-operator-funds.md).

**How it showed.** An independent tester's load left deposits from operators' accounts `unknown`. A rerun on real processes recorded the chain's answer, which the load had discarded: all 9 were refused for `balance=0`,
and none of 41 was without the load's large payments. One of the two accounts was emptied by a refunded payment that lacked twice its balance.

**Cause.** The node asked for the whole shortfall, and the chain adds as much as the account holds. That part helps no repeat. For 30 blocks the node also moved whatever else reached the account.

**Fix.** While a refused credit lacks liquidity, the node reads its account from the chain once a block, and tops up for the largest one that the account covers in full.
The ledger remembers up to 1,024 refused amounts instead of the largest, so that an oversized payment hides no smaller one. `operator status` still reports the largest shortfall.
An all-or-nothing transaction would need no read, but would be a new format.

**Cost.** The top-up after a refund leaves one tick later. Beyond 1,024 amounts, the larger ones but the largest are forgotten, and such a payment may be refunded once more.

**Tests.** `RefundTopUpTest`, `RefusedCreditsTest`, `HeadroomIT.topsUpOnlyForARefundedPaymentThatTheAccountCovers`.
