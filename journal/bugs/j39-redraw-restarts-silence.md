# A silent operator keeps its ledger when its quorum is redrawn (J39)

**Status:** fixed, unless [a further fault loses the count](silence-count-lost.md).

**How it showed.** In the black-box checker's [run 238030961](../promise-check.md) on separate machines, an operator kept its ledger through 43 absent blocks, in which it froze twice. That seed repeats no timing and its logs are gone.
The simulator showed the same with two stalls. The fix was tested only there.

**Cause.** The second stall redraws the whole quorum, and each newcomer timed the silence from zero.

**Fix.** Former members send their counts to the newcomers, in a new peer message. A newcomer takes the count that a majority has reached, which needs the same trust as an accusation.
It ignores them once it has heard the operator, or if it has restarted and so may have, and it observes the last 3 blocks itself.

Counting from the operator's last update would need no message. But one that is present may not lead for 20 blocks, so an absence of 10 would depose it.

**Cost.** During a rolling upgrade, a newcomer of 0.3.0 cannot decode the message, and resets the connection. That takes an absent operator, and happens about 6 times per former member and change of seats.
The timer for an operator that sends heartbeats and never leads still starts from zero.

The same entry of the list of bugs names one [blameless freeze after a rotation](../failover-measurements.md), whose logs were not kept either. It has not been reproduced.

**Tests.** `UnpenalizedFaultTest.silentOperatorLosesItsLedgerAlthoughItsQuorumIsRedrawn`. `SilenceCountTest` shows that short absences, false counts and outdated ones cost no stake.
