# What the checkers excuse (J47, J48, J49)

A reviewer that wrote none of the checkers compared each exemption with the brief, which assumes only an honest majority in each quorum.
An exemption may stay if the brief does not promise its case. Otherwise it must be as narrow as an open bug that has its own expected failure, and the verdict names that bug whenever the exemption was needed.

## Simulator

| Exemption | Verdict | Argument |
| --- | --- | --- |
| A "captured" ledger has no checks. Byzantine, terminated and diskless members all counted towards that majority. | **Narrowed** to a Byzantine majority. | A member that lost its disk is honest. The old rule switched off every check in 20 of 1,500 seeds that had an honest majority, and none of them breaks a safety check. It also hid [J5](bugs/j5-repeated-id.md)'s double payment from `NoSilentLoss`, which that bug's test now expects. |
| The rest of J47's 13.6%: 177 of those 1,500 seeds | Stays. | They have a Byzantine majority somewhere, which the brief excludes. Their other ledgers are checked. |
| A terminated member and other faulty ones are a majority. | **Narrowed** from all checks to the deadlines. | No honest majority runs. Seed 1163 waited for a dead member behind a convicted one, which is the cost of [J7's fix](bugs/j7-restored-members-late-operator.md) until `lost_operators` lists it. |
| All faults end if a report window is at risk. | **Narrowed** to quorums with a Byzantine member. | Lost disks among honest members are safe since J7's fix. The rest is [open](bugs/liars-with-late-members.md). |
| `Atomicity` stops its deadline during a fault of any link, starts at the debit, needs a commit in each block, and allows just under 4 blocks. | **Removed.** | `TransferDeadline` times 3 intervals from the submission, ten times per block. It restarts only in a reassignment, without a live operator and majority, or while the wallet is cut off. The old check remains as a second bound, which the bugs of the next row do not lift. |
| A late transfer beside one of six open bugs. | **New, and named.** | [The manual](../docs/simulator.md#the-deadline-of-a-transfer) has each condition. The widest is that of [J31](bugs/j31-slow-minority.md): it asks whether the dishonest members can block a commit, and not whether they did. Overload excuses nothing. |
| The 3 blocks after a declared base, in which a ledger defers payments until its peers have answered. | **New.** | They end a reassignment, during which the brief lets transfers wait. Counted as live, they failed about a third of the runbook's seeds. |
| A missed deadline ends a seed's run. | **Removed** for transfers. | The seed now fails at its end, after every safety check. `Progress` still ends it. |
| A completed payment of a request is refunded after a declaration. | **New, and named.** | Only if another payment that was in flight has paid that request since: [an open bug](bugs/competing-payment-refunds-completed-one.md). |
| A request is paid after its expiry. | **New.** | Only by a payment that was debited before the expiry, and in flight at a declaration that may have lost updates. A void update may have completed it. |
| A "stalled" ledger need not progress, and each blocked redraw adds 36 blocks. | Stays, **and is named.** | An honest majority is promised its balances. It is an [open bug](bugs/minority-stalls-every-redraw.md). Safety is still checked. |
| An undetectable rollback makes its node Byzantine. | Stays, **and is named.** | It applies only once the node signs twice, and only if no answering peer held the first signature. [Fixed for proposals](bugs/undetected-rollback.md), and [open for votes](bugs/undetected-member-rollback.md). |
| An operator that any fault has touched may be deposed. | Stays. | It must still get its stake back. The brief promises no more, scripts and `checkLedgersKept` bound the absence, and [J17](bugs/j17-minority-and-partitioned-member.md) is open. |
| A captured quorum may convict its participants, and former members that turn Byzantine may certify. | Stays. | Both need a dishonest majority. |
| `Progress` counts only blocks without a fault and with room. | Stays. | The brief has none of its deadlines. Its 8 blocks for an escalated call no longer bound a transfer, which gets 3. |
| A vacancy without a candidate need not end. | **Removed.** | It hid [an open bug](bugs/vacancy-without-candidate.md), which has its own test. |
| A captured quorum's reports may convict before their window closes. | **Narrowed** to 3 blocks. | The chain convicts on receipt, and the window now [waits for newcomers](bugs/redraw-seats-dead-majority.md). It must close when that wait ends. `DishonestMajorityTest` fails if the chain closes it later. |
| A member whose disk hangs, and a substitute, may lose its seat. | Stays. | The first cannot vote, and no draw chose the second ([J16](bugs/j16-substitute-seat.md)). |
| `BoundedWork` allows three messages per completed call. | Stays. | It is no promise. The allowance is per ledger, a loop completes no call, and `SimulatedNetworkTest` shows that both limits can fail. |

With the deadline from the submission, none of the scripted scenarios changed its result. Of 700 random seeds, 5 had a late transfer beside J31's condition, and none without a named bug. [The runbook checker](runbook-checker.md#results) has its own results.

## Black-box checker

| Exemption | Verdict | Argument |
| --- | --- | --- |
| `overloaded` was taken on trust. | **Removed.** | `checkOverloadRefusals` requires a backlog in the checker's own record. That is a necessary condition, and does not show that each refusal was needed. |
| After such a refusal the deadline started at the debit, and later at the last refusal. | **Removed.** | Every transfer is timed from its submission. |
| Any outage below 40 blocks passed, and later the blocks in which a freeze waited for a report. | **Removed.** | `checkRecoveryDeadline` counts all 15 blocks after a round's faults; J27 is fixed. The 40 blocks remain the limit for faults that are injected from outside. |
| The clock test was skipped without libfaketime. | **Removed.** | It now fails, and `bin/test` installs the library. |
| The deadline stops across a partition. | Stays, **and is named.** | Only for ledgers whose majorities are on different sides, and only then: [J23](bugs/j23-deadline-across-partition.md). |
| The deadline needs both ledgers live. | Stays. | That is the brief's condition. From outside, only an answered read shows that a ledger is live, so a pause under a live operator (J28) is bounded only by the 15 blocks. The simulator times it. |
| A majority of false accusers may depose an operator (`aff7804`). | Stays. | It has no honest majority. It is limited to that epoch, that time and two causes, and [J20](bugs/j20-redraw-seats-false-accusers.md) has a test. |
| Any payment credential opens a refusal (`aff7804`). | **Removed.** | [J44](bugs/j44-public-refusal.md) is fixed. |
| A silent operator may keep its ledger if most seats changed. | Stays, **and is named.** | [J39](bugs/j39-redraw-restarts-silence.md) is fixed, but faults can still [lose the count](bugs/silence-count-lost.md). |
| A payment may be refunded for `no_headroom`. | Stays, **and is named.** | The brief allows a refusal, and [J37](bugs/j37-missing-headroom.md) has a test. |
| It never declared a loss. | **Removed.** | [`--runbook`](runbook-checker.md). |
| An operator that has cheated may lose its stake and answer wrongly. | Stays. | The promises are to the honest. |

## Other entries

- The overload scenario that needed `-Dsimulator.large` has run by default since `7f32d23`. The list of bugs was out of date.
- `ParserFuzzTest` was skipped without `JAZZER_FUZZ`. It now runs its seed inputs in every build, so no test is skipped.
- The flood test's changes made it stricter: it must outlast `silence_blocks`, reach each call's own limit, and have its read served.
- The workload runner timed a whole ledger from the debit once it had refused a call, and so printed "PASS" beside 263,928 late transfers. **Removed:** it times every transfer from its submission, and a workload above capacity now fails P2.
- The workload runner judges no ledger without an honest majority, which the brief excludes. It cannot tell that an idle ledger is live, and compares no clocks of different load shards. These gaps remain; the black-box checker reads every ledger continually, from one process.
- [Planted defects](mutants.md) show what the random seeds miss.

## Second reading of the changed tests

A reader that wrote none of them went through every test, checker and simulator file that lost lines between `3faaf69` and `3d14efff`.

| Change | Verdict | Evidence |
| --- | --- | --- |
| `HonestNodeSafety` allows 3 blocks between a conviction and a captured ledger's outcome, not 0. | Later, and otherwise narrower. | It now needs that ledger's reports in the block, and a challenged newcomer until the outcome. With 0 blocks `DishonestMajorityTest` fails, on a ledger that no promise covers. |
| `FaultModel`, `Invariants`, `Atomicity`, `Progress` | Stricter, but for one case. | A terminated member that is Byzantine only on another ledger now also ends the faults of a report window. That occurred in none of 200 seeds, and was left. |
| `FaultInjector` restarts after 100 ms. `WorkloadIT`'s fraud workloads last 32 s, not 10 s. | Changed timing, same assertions. | The [crash loop](bugs/simulated-crash-loop.md) was the simulator's, and the attack had not been delivered. `WorkloadIT` no longer implies an early takeover. |
| `ReadAuthorizationTest` expects 201 checks, not 200. | As exact. | The stranger's check is a [recorded cost](bugs/lagging-members-deny-valid-key.md), and is asserted alone. A second check of it fails the test. At a load average of 280 on 32 cores, calls expired in the node's queue and the test failed. Resending them was reverted as less strict. |
| `BatchEditTest`, `batches.test.ts` | As strict. | They expect exactly the record that dates a refused batch. Both fail if the 5 days are 1 ms shorter. |
| `statements.test.ts` | Stricter. | Its test of shared signatures fails without either condition of `signAlone`. |
| `key-sequences.test.ts` | **Tightened.** | The key check had stayed, but that of the refusal's text was gone. It is back, and fails with another text. Each sequence now also ends with a key check. Without the refusal only the dedicated test fails, and none of the 24 sequences. |
| `DamagedHistoryIT` takes its backup earlier. | **Tightened.** | It no longer showed that the wiped node's peers were damaged. Now all three backups must fail, and start no repair. It fails if a peer's request moves a store aside. |
| `ReportWindowTest` | **Tightened.** | It again asserts that the window is open after 29 blocks. A window of 29 blocks fails it, as it did without that line. |
| `ChainFixture`, `ChainRecoveryTest`, `wallet-batches.ts` and the other files | As strict, by reading. | They follow a fix's signatures or behavior, or moved. `OutageIT` waits for a precondition. `wallet.test.ts` searches `localStorage`, of which IndexedDB holds only a copy. |
