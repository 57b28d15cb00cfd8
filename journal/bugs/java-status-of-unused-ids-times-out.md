# Java's status of many unused ids timed out

**Status:** fixed.

**Found by** an independent tester of the clients' fixes.

**How it showed.** `getStatus` of 5,000 ids that were never sent answered 64 a second on an idle ledger, and the last 1,160 timed out.

**Cause.** Since the [fix for requests of 0.2](paid-request-of-0-2-not-found.md), each unused id takes a `GetIncoming`. A majority must confirm its `NOT_FOUND`, and that counted against the client's 64 escalations per tick, which payments need too. `getIncomingStatus` had the same limit.

**Fix.** A `GetIncoming` that confirms a node's refusal is exempt. A member answers it from its index, and uses no escalation slot. One that is escalated because the leader is silent or overloaded still counts.

**Test.** `CheckoutTest.statusOfUnusedIdsIsNotLimitedByTheEscalationRate` failed before the fix. The tester's script passes, in 4 s.

**Cost.** Members get these lookups as fast as the leader answers them.
