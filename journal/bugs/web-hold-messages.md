# The page blamed the balance for a hold

**Found by** a tester, in Chromium. A rejection said "The balance does not cover", and a batch called the available amount the balance. "It cannot be paid" stayed for a block after a release, and "Pay" then paid.

**Cause.** The messages predate holds. Each review got its own copy of a figure that was read once per block, or only once for a batch.

**Fix.** All reviews share one poller, which reads when a review opens and then every second. The messages name the holds, and the warning no longer predicts the outcome. The history marks a debit by the key of a grant or hold, and the list shows a hash lock. It costs one read per second during a review.

**Test.** `wallet-grants.ts`, "a review names the hold..." and "a grant's debit is marked...".
