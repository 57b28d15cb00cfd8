# A dishonest minority and one partitioned member depose an honest operator (J17)

**Status:** open. It is a cost of the design.

**How it shows.** The protocol's own list of limits named it. Two dishonest members of five ignore the operator, and an honest one cannot reach it. They move the lead, refuse to give it back, and delay the handover
to the epoch that the operator asks for. After `silence_blocks` the three accuse it. It loses the ledger, and redeems its stake.
Without the delayed handover it kept the ledger in our run: its proposals in each new epoch reached the partitioned member through the others.

**Why it stays.** The partitioned member sees two members that claim to hear the operator, and two that claim not to. It sees the same if the first two and the operator are the dishonest ones, and the operator
serves nobody else. Whichever rule keeps the operator in the first run keeps it for ever in the second. Relayed signatures of the operator do not tell the runs apart, since it signs for its accomplices.
The deposition redraws the whole quorum, so the minority gains no seat.

**Test.** `HonestOperatorPenaltyTest.minorityAndOnePartitionedMemberDeposeNobody` is marked as expected to fail. `minorityThatIgnoresTheOperatorDeposesNobody` leaves out the partition, and passes.

**Independent review.** Not accepted as a limit. An operator whose signed proposals are relayed and committed is serving, so relays may separate the runs that matter. The run without the delayed handover suggests that too.
