# A member's `not_found` waited for a tick, and a review missed unopened recipients

**Status:** fixed.

**Found by** an independent tester of the clients, on real processes.

**How it showed.** With 10 s blocks, a majority's denial took about 0.5 s. A review by the TypeScript SDK of 0.3.0 named only 1,385 to 1,985 of 3,000 unopened recipients. The current SDKs named all.

**Cause.** [A member's denial](stale-nodes-deny-completed-payment.md) needs the certificate of its nonce's update, which the leader passed on every 12 updates or at a tick.
The SDK of 0.3.0 escalates a limited number of calls at a time, and stops checking a ledger after a timeout of 5 s.

**Fix.** The leader sends the certificate of an update with a member's nonce at once. No message changed. `listRefunds` then took 55 ms.

**Failed attempts.** None.

**Test.** `UncommittedLookupTest.consecutiveDenialsOfAMemberWaitForNoTick` failed before the fix.

**Cost.** Members verify up to one more certificate per update. The SDK of 0.3.0 is [still close to its timeout](old-review-misses-unopened-recipients.md): on an overloaded machine it named all 3,000 in four runs, and 2,997 in one.

**Flood.** `check_open` needs no key. During 4.5 million such denials in 20 s, no payment, request, balance or other `check_open` failed, and the slowest took 242 ms.
