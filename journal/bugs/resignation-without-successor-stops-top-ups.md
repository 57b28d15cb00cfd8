# A resignation without a successor stops the top-ups

**Status:** fixed.

**How it showed.** An independent tester of the operator tools resigned while no member could post a stake. Payments above the headroom were refunded from then on,
and `operator status` showed no problem.

**Cause.** The node neither topped up nor reported missing liquidity during any vacancy, although a resignation has no deadline.

**Fix.** It does both until the resignation has a successor.

**Test.** `LiquidityManagerTest.topsUpWhileAResignationHasNoSuccessor`.

**Cost.** A resigning operator may post more liquidity, which it releases after the handover.
