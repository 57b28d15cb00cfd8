# A resigned operator cannot leave the smallest network

**Status:** a limit.

**How it showed.** An independent tester of the operator tools resigned one of 6 operators with quorums of 5. After 90 blocks its node still sat on 5 quorums, and `operator status` exited 0 without a reason.
The manual said to wait until no replica is listed.

**Cause.** A quorum of 5 needs 6 operators, so the seats stay with their holder until another one joins. Neither the commands nor the manual said so.

**Mitigation.** `operator resign` and `operator status` name the ledgers whose seat has no candidate, and say that another operator must join. The status exits 1. The manual states the condition.

**Why it stays open.** 5 operators cannot give each other 5 members. Seating a ledger's own operator, or shrinking the quorum to 3,
would let the node go, but would lower the faults that every ledger tolerates without its operator's consent. Neither was attempted.
No rule avoids that choice: after the departure each ledger has 4 other operators, and a quorum is odd, so it has 3 members or includes its operator. With 3, two dishonest operators are a majority, which
5 members tolerate. One resignation would hand them every ledger on which both kept a seat. The chain therefore shrinks a quorum only if it could otherwise not commit. The wait costs no stake, which returns on time.

**Independent review.** The argument holds. Five operators cannot give each other five members.

**Test.** `FormerReplicaTest.resignedOperatorOfTheSmallestNetworkGetsItsStakeAndShrinksNoQuorum` shows what is guaranteed. For the messages: `OperatorStatusIT.resignationNamesTheSeatsThatNoOperatorCanTake`.

**Cost.** For an operator with seats and no stake, both commands read every route.
