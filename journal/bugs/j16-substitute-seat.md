# An honest newcomer seemed to lose its seat (J16)

**Status:** fixed. The defect was in the simulator's invariant; the chain followed its rules.

**How it showed.** The simulator's seed 4010003 on `3faaf69` failed `HonestMembersKeepTheirSeats`: member 0 had a seat in epoch 2 of ledger 0 and none in epoch 3.

**Cause.** Node 0 was never drawn. It was that ledger's operator and had resigned. Two members were convicted while the ledger was frozen, and only one candidate existed,
so the other seat went to the operator as a substitute. The chain drew for that seat as soon as a second candidate appeared. That is the one draw that the conviction owed, so it is no free draw.
The invariant knew of substitutes, but recognized one only in an epoch that it operates. A frozen ledger registers no epoch, and the next one had the successor as its operator.

**Fix.** The invariant recognizes a seat of the frozen epoch's operator in the block that ends the freeze. No draw can have picked that operator, so it excuses no drawn member.

**Test.** `SubstituteSeatTest` scripts the sequence, and fails with the earlier invariant.

**Cost.** None.
