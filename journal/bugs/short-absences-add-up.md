# Two short absences depose an honest operator

**Status:** fixed.

**How it showed.** An independent tester of takeovers paused an operator for 18 blocks, let it run for 15 s, and paused it for 18 more.
The chain vacated its ledger and seized its stake, although `silence_blocks` is 30.

**Cause.** A heartbeat stopped the members' timer of unheard time, and only the operator's own proposal reset it. An operator asks for the lead
20 s after a pause at the earliest.

**Fix.** A heartbeat resets that timer. The second timer still deposes an operator that does not lead for twice `silence_blocks`.

**Test.** `OperatorAbsenceTest.shortAbsencesDoNotAddUp`; `operatorThatOnlySendsHeartbeatsIsDeposed` guards the second timer.

**Cost.** An operator that sends a heartbeat now and then keeps its ledger for 60 blocks instead of about 30. Others lead meanwhile.
