# The lab's forger sometimes never showed a forgery to a member

**Status:** fixed. Both defects were in the lab's attack; the product is unchanged.

**Found by** a CI run at a load average above 100. `WorkloadIT.deposesForgerDespiteWithheldReveal` failed with no takeover at all, as in [J46](j46-tests-on-two-cores.md).
The run kept no node logs, so which of the two causes it met is not established. Each gives that result on real processes.

| Fault added to the test's workload | Cause |
| --- | --- |
| The operator is isolated for 1 s, or delayed by 800 ms, as the attack begins | The members change the view before they check the forgery. `Fork.isOutdated` applied only to a fork without updates, so the attack kept the old fork. The operator led three more times, and only dropped its proposals. |
| The operator is paused 15 times for 0.9 s | The attack waited for the honest node to request the lead. That takes 20 s of `RunClock`, which omits pauses, so the workload of 32 s ended first. |

**Fix.** A fork is outdated whenever the operator's proposal neither repeats nor extends its last one. The attack requests the lead itself at each block, and members grant it by their usual rules.
`WorkloadIT` is unchanged.

**Failed attempt.** Six runs of the unchanged workload, three at a time on two cores, all convicted the forger.

**Test.** `CheckerScenariosTest.operatorWhoseForkWasNotDeliveredForksAgainOnceItLeads` failed before for all three behaviors. The second cause was checked only on real processes.
There, each of the three workloads had no takeover before its fix, and has one for fraud now.

**Cost.** None for users. Simulator seeds with a forking operator can take another course.
