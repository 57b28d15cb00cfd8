# The chain's recovery never reached a node behind two silent addresses

**Status:** fixed.

**Found by** an independent tester of the operator's tools.

**How it showed.** A node's host name had two addresses that dropped packets, and then a working one. The chain reported it as reachable, but after a restore waited for it without end.

**Cause.** Each silent address takes 1 s, and the recovery's query had 2 s. The monitor has 3 s.

**Fix.** Such a node [answers by itself](chain-waits-for-moved-node.md). One of 0.3.0 does not, so the chain also allows 5 s for a node whose query has timed out.

**Cost.** Beside a silent host, the chain notices a touch of the skip file after up to 5 s, instead of 2 s.

**Tests.** In `ChainRecoveryTest`: `recoveryEndsAlthoughANodeHasMoved` and `nodeThatAnswersAfterTheFirstTimeoutEndsTheWait`.
