# A dishonest minority stalls a ledger for as long as every redraw seats it

**Status:** open. It is a cost of the [commit rule](../commit-rule.md).

**Found by** a review of the [simulator's exemptions](../checker-exemptions.md). The simulator excused it as a "stalled" ledger, in 10 of 1,500 seeds.

**How it shows.** A network has four operators, and one member of a quorum of 3 withholds its votes. It reports in each freeze, so it is never absent, and each redraw seats it again.
A payment is still pending after 100 blocks, although the quorum has an honest majority. Nothing is lost. With more honest operators to draw from, each redraw has a chance to end the stall.

**Why it stays.** A commit needs more votes than a majority, for the reason given in [J28](j28-minority-pauses-ledger.md). A withheld vote leaves no evidence, and excluding a member on the
others' word would give a coalition free redraws. Only more honest operators help.

**Witnesses widened it in small networks.** With 8 operators, two silent ones withhold a write quorum of witnesses, and one silent member of 5 stalled a ledger that it could not stall before format 4.
An [unwitnessed epoch](../unwitnessed-epochs.md) now ends that stall. It remains if that member or those witnesses acknowledge to some members only; that entry has the argument.

Random seeds probably reach that case: on `03c7b432`, seed 22004192 has 4 dishonest operators of 8, which drop nearly all messages to about half of the nodes. One of them holds the fifth seat in each of 22 epochs.
The simulator reports it as a failure of `Liveness`, and does not excuse it.

**Test.** `ExemptedCasesTest.honestMajorityPaysAlthoughEveryRedrawSeatsAMemberThatWithholdsVotes` and `UnwitnessedEpochTest.smallNetworkWaitsSafelyBesideSelectiveAcknowledgementsAndResumes` are marked as expected to fail.
