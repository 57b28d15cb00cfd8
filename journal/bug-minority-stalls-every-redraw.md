# A dishonest minority stalls a ledger for as long as every redraw seats it

**Status:** open. It is a cost of the [commit rule](commit-rule.md).

**Found by** a review of the [simulator's exemptions](checker-exemptions.md). The simulator excused it as a "stalled" ledger, in 10 of 1,500 seeds.

**How it shows.** A network has four operators, and one member of a quorum of 3 withholds its votes. It reports in each freeze, so it is never absent, and each redraw seats it again.
A payment is still pending after 100 blocks, although the quorum has an honest majority. Nothing is lost. With more honest operators to draw from, each redraw has a chance to end the stall.

**Why it stays.** A commit needs more votes than a majority, for the reason given in [J28](bug-j28-minority-pauses-ledger.md). A withheld vote leaves no evidence, and excluding a member on the
others' word would give a coalition free redraws. Only more honest operators help.

**Witnesses widen it in small networks.** With 8 operators, two dishonest ones can withhold a write quorum of witnesses, and one dishonest member of 5 then stalls a ledger that it could not stall before format 4.
With three dishonest operators no redraw seats five honest members. A random seed showed that. Committing without the witnesses would let two liars [void that commit](bug-liars-with-late-members.md).

**Test.** `ExemptedCasesTest.oneSilentMemberStallsNoLedgerBesideSilentWitnesses` is marked as expected to fail. `ExemptedCasesTest.honestMajorityPaysAlthoughEveryRedrawSeatsAMemberThatWithholdsVotes` is marked as expected to fail.
