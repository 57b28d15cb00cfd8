# Nodes that lagged denied a completed payment

**Status:** fixed.

**Found by** three independent testers, of the clients, the core and recorded histories, on real processes.

**How it showed.** A payment completed, and a refund by its payer and id failed with `not_found`. TypeScript's `listRefunds` also omitted a completed refund. No node was dishonest, and no money was lost.
The client's route listed former members: it was old, or no block had recorded the handover yet.

**Cause.** A node answered `not_found` from its own index, however old that was. Clients relied on a majority to include a node that is up to date, which holds only for the epoch that committed the payment.
An [earlier fix](failover-denies-completed-credit.md) made the same assumption. TypeScript also took any failure of the leader, such as a refused connection, for its denial.

**Fix.** `CallHandler.handleCall` passes every `not_found` through `ReadBarrier`: the node has a new nonce committed, and then looks again. A node that lags, is cut off or has been replaced cannot do so, and answers with a retryable problem. No message or format changed.
A majority of the pending epoch also counts, or no denial would be possible between a handover and its block.

| denial | used for | evidence |
| --- | --- | --- |
| `get_incoming` | A refund or status by payer and id | A majority's `not_found` |
| `check_open`, `read` | "The wallet is not open" | A majority's `not_found` |
| `get_outcome` at the recipient | "This attempt has not paid the request" | A majority's `not_found` |
| `get_outcome` | A refund by request id, `listRefunds`, a dry run's id | A majority's `not_found`. It was the leader's, and absences of any age. |
| `get_outcome` | The status `unknown`, which is not final; the next id of a sequence, which the ledger checks again | One node's `not_found`, and a majority's absence of any age |
| Java's `findOutcome` | An operator's import and release of liquidity | One node's `not_found`, as that method documents |
| `get_absence` with a height | `expired`, signing an id again, a batch's unpaid rows | Unchanged: the statement names the height that it covers. |

**Rejected.** A linearizable read by the client needs the wallet's key, which a payer and `check_open` lack.

**Failed attempts.** Deleting the earlier fix's check of the index. It also keeps a node from denying an entry whose result row is missing, so it stays.

**Tests.** `UncommittedLookupTest.partitionedNodeDeniesNoCompletedPaymentOrOpenWallet`, `DishonestNodeTest.liarsAndALaggingMemberDenyNoPaidRequestOrUsedId` and "absences of any age" in `statements.test.ts` failed before the fix.

**Cost.** Each `not_found` waits for a commit, which concurrent calls share. That includes the lookups before a request's payment, a refund and a batch's claim.
A member starts at most 16 such reads in a tenth of a block, after a burst of 16, and each uses one of its 64 escalations.
A ledger that cannot commit denies nothing, so such a lookup ends at its timeout. `isWalletOpen` asks only the current members, so its "no" can wait for a handover's block. Nodes of 0.3.0 still deny from their index.
