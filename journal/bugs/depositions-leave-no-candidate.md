# After many depositions, one dead node stalls every ledger

**Status:** open. No fix was attempted.

**Found by** a tester, who saw it once. A developer repeated it on real processes.

**How it showed.** Of 8 operators with quorums of 3 and `silence_blocks` at 10, five were stopped in turn until they lost their ledgers, and then started again. All 8 quorums then consisted of the other three nodes.
One of those was killed. Every ledger stalled, and froze repeatedly with the same dead member, until that node returned 40 blocks later. Seven nodes ran meanwhile.

**Cause.** The chain draws only operators with a stake. A deposed operator has none until its administrator runs `operator join` again, and a seat without a candidate stays with its holder.

**Why it stays open.** Seating an operator without a stake would let a member sign with nothing to lose. A quorum of 3 that commits with 2 votes is [unsafe](../commit-rule.md). A node cannot post a new stake by itself, because that takes the account's key.

**Test.** `SeatScenariosTest.deadMemberIsReplacedAfterMostOperatorsWereDeposed`, expected to fail.

**Independent review.** Not accepted as a limit. A seat without a stake is undesirable, but possible.
