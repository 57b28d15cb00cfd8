# While a ledger cannot commit, Java clients of 0.3.0 report a paid request as `unknown`

**Status:** only in clients of 0.3.0, as the changelog says.

**Found by** an independent tester of the clients, on real processes.

**How it shows.** A request is paid, and one member of three is killed. `wallet status --id` of 0.3.0 exits with 4 at current nodes, and with 0 at nodes of 0.3.0. Nothing is lost, and `unknown` is not final.

**Cause.** That client first awaits `not_found` for the wallet's own payment under the request's id. A node gives that answer only after a commit.

**Why it is open.** A node could only answer `not_found` from its index again, which [denied completed payments](stale-nodes-deny-completed-payment.md). [Current clients are fixed](dead-member-hides-paid-request.md).

A leader with a dead member and no chain sees the same as one that was cut off and replaced, and whose successor has committed a plain payment under that id. So no denial without a commit is always true.

**Failed attempt.** In `9adf37f7`, a node that held the request's payment denied the request's other ids after a second, to unescalated calls in binary batches. The tester's script passed.
It was reverted: that denial can be false, and its 122 lines served only old clients.

**Independent review.** That client gets no wrong answer, and only a denial that can be false would help it.

**Test.** `UncommittedLookupTest.leaderThatCannotCommitServesAPaymentAndDeniesNoId` shows what is guaranteed.
