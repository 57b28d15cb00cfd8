# Four integration tests failed on two slow cores (J46)

**Status:** fixed for the two fraud workloads, whose attack had a defect. The others showed no defect of the product beyond [J25](j25-backlog-beyond-capacity.md).

At load averages of 180 to 250 on 32 cores, `WorkloadIT` still fails: the set-up of its shards ends after their start time, or transfers miss the deadline while single syncs take 2 s, at blocks of 1 s.

**Found by** the developers' [runs on small hosts](../node-jvm.md), which kept no logs. A full test run at a load average of 90 also failed `WorkloadIT.deposesForgerDespiteWithheldReveal`, with no takeover at all.

All four tests passed once under `taskset` with two cores of a busy 32-core machine, so the cores were reduced further.

| Test | Failed with | Cause |
| --- | --- | --- |
| `WorkloadIT`, forger and equivocator | A pause of the operator before the attack, for the forger | The lab's attack, below. The equivocator shares that code, but its old failure did not repeat. |
| `WorkloadIT`, shards | One shared core: P2's deadline | Capacity. Without any fault, that core completed 8 of 50 transfers a second and missed the deadline too. With enough cores, a member that was away for 7 or 25 s caused no miss. Every transfer completed. |
| `ReportSuppressionIT` | One core shared with six busy loops: "timeout for ready members" | Its set-up. Nodes needed over 10 s to answer each other, so the ledger froze before the script began, and the script speaks for epoch 1. It passed on one core without the loops. |
| `RelayedHelloIT` | Nothing: it passed on one core | Not established. |

## The attack

An operator can propose a forgery only while it leads, and after a pause of 0.6 s it does not lead for 20 s. The workloads ended after 10 s, so nobody cheated. `ForkAttack` also kept
the fork that it had started meanwhile, from a head that the ledger had left behind, and then only dropped its proposals.

**Fix.** The attack starts a new fork if its first proposal does not extend the old one's parent. The two workloads last 32 s with `silence_blocks` 15, by which the operator must lead again. Their assertions are unchanged.

**Test.** `CheckerScenariosTest.operatorThatIsCorruptedWhileAnotherLeadsCheatsOnceItLeads` failed before. On real processes, the forger's workload with the pause had no takeover before, and has one for fraud now.

**Cost.** Each of the two tests takes about 22 s longer.
