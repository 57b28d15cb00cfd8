# An honest node on an old disk is convicted if no answering peer knows what it signed

**Status:** open.

**Found by** a review of the [simulator's exemptions](checker-exemptions.md). The fault model calls such a node Byzantine, so no check saw it.

**How it shows.** The operator's proposal reaches only member 5, which then goes down. The operator's disk is rolled back, as by a snapshot of its machine. It restarts, hears from the other four members,
and proposes another update at that height. When member 5 returns, the two signatures convict the operator, which forfeits its stake. No committed payment is lost.

**Why it stays.** The disk is a valid earlier state, and the members that answer never saw the proposal, so the node cannot tell this start from an ordinary one. Waiting for every member would let one
dead member block each restart. Treating each start as a lost disk would cost a new epoch per restart, and a restart of a majority would then wait for every participant. Neither was built.
`operator restore` marks the data as restored, and is safe.

**Test.** `ExemptedCasesTest.operatorOnAnUndetectedOldDiskIsNotConvicted` is marked as expected to fail.
