# After a leader's crash, clients denied a completed payment

**Status:** fixed.

**Found by** an independent tester of recorded histories, on real processes.

**How it showed.** A payment completed, and the leader of the recipient's ledger was killed at once. A lookup or refund by payer and id then reported that the wallet had received no such payment: `not_found`, which is not retryable. No money was lost.

**Cause.** The leader answers the payer before it sends the certificate to the members. Until then they hold the credit in an uncommitted update, for which `CallHandler.getIncoming` answered `not_found`. Both SDKs take that answer from a majority of the members as final.

**Fix.** A node whose index has the credit or refund answers `unavailable` until it holds the certificate. That did not cover former members, so [every denial now follows a linearizable read](stale-nodes-deny-completed-payment.md).
The other lookups already count uncommitted updates: `get_outcome` and `get_credit` wait, `get_absence` omits the id, and `read`, `watch` and `check_open` look for the wallet at the head.

**Failed attempts.** None.

**Test.** `UncommittedLookupTest.membersWithoutTheCertificateDenyNoCompletedPayment`, with and without a restart of the members. Both cases failed before the fix.

**Cost.** A lookup of such an entry waits until the ledger commits or discards its update, or until the client's timeout.
