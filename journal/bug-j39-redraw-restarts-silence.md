# A silent operator keeps its ledger when its quorum is redrawn (J39)

**Status:** open.

**How it shows.** In the black-box checker's [run 238030961](promise-check.md) on separate machines, an operator kept its ledger through 43 absent blocks, in which it froze twice. That seed repeats no timing and its logs are gone.
The simulator shows the same with two stalls: the second redraws the whole quorum, and each newcomer times the silence from zero. The ledger serves under other leaders meanwhile, and the operator is deposed
`silence_blocks` after a majority's arrival, unless another redraw comes first.

**Why it stays.** A member accuses only for what it has observed. The log shows when the operator last led, but not when it was last heard: one that is present may not lead for 20 blocks. A newcomer that counted from there
would depose it after an absence of 10, which breaks the promise that matters more. Taking the former members' count needs their signed statements on the chain, which is a new format.

The same entry of the list of bugs names one [blameless freeze after a rotation](failover-measurements.md), whose logs were not kept either. It has not been reproduced.

**Test.** `UnpenalizedFaultTest.silentOperatorLosesItsLedgerAlthoughItsQuorumIsRedrawn` is marked as expected to fail. It lacks the exemption that `checkSilenceEndsInVacancy` has for redrawn seats.
