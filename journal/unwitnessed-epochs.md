# Epochs without witnesses

## Problem

A commit without one member needs a write quorum of witnesses, which among 8 operators tolerates one failure. If three operators ignore a ledger and still prove their presence to the chain,
every quorum of 5 seats one of them, and the ledger stalled without limit. Before format 4, four honest members committed. The simulator had gained an exemption for that case.

## Options

A write tolerance `w` and a read tolerance `r` are safe if `w + r < N - F`. Among 8 operators that sum is 4, so no fixed split serves both three silent witnesses and two dead members.

| Option | Outcome |
| --- | --- |
| A fixed `w = 3` | Leaves `r = 1`: two dead members always wait for an administrator. |
| Count a member's report as its answer as a witness | Unsafe, since a late member can store a lock as a witness only. It is safe if writes count that member's own acknowledgement instead, but then a syncing newcomer and a dead operator pause a ledger. |
| Lower `w` within the epoch | A member with an older block would read with the old threshold. |
| Drop the witnesses after any stall that leaves a lock without a certificate | Two members of 5 cause that by withholding acknowledgements. They could then hold any ledger of a large network until a declaration. |
| Lower the next epoch's write threshold to `N - F` | Where all operators are witnesses, its read needs the missing members too. So it waits as often as no witnesses, and still stalls beside a dead one. |
| **Drop the next epoch's witnesses if all other members report an overdue write** | Chosen. |

## Decision

A member that freezes names, in its report's `notVoting`, the members that have not acknowledged a lock whose write has lacked a quorum for the retry timeout. It counts only its own writes.
If a vote threshold of reports names one member that the next epoch seats again, that epoch has no witnesses, a write threshold of 0 and an unreachable read threshold.

- **Safety needs nothing new.** A vote threshold of acknowledgements and a report threshold share an honest member.
- **The cost is liveness in that epoch:** two silent members of 5 or three of 7 make its freeze wait, and lose their stakes. That replaces a stall that was already there.
- **A vote threshold, not a majority,** so two liars and one member that is cut off from the witnesses cannot cause it.
- **A dead member does not cause it,** because the freeze replaces it.
- **The chain renews the epoch after 100 blocks.** If the fault lasts, the ledger then stalls once more, for under 10 blocks.

`UnwitnessedEpochTest` completes the payment within 7 blocks with 8, 10 and 24 operators. Before, it was open after 20, and nothing would have ended that.

## What remains

If the member, or the witnesses that a write needs, acknowledge to two of the four honest members only, those two co-sign and name nobody. The other two name it.
That is what two liars beside a healthy set would report, and an unsigned acknowledgement proves nothing to a third party. So that stall stays with [its known issue](bugs/minority-stalls-every-redraw.md). The simulator does not excuse it.

## Waits for witnesses that lost their state

Seeds 7,003,729 and 21,001,078 of `c7353d47` failed `FreezesEnd` in the same way. The coalition forged signatures with its nodes' keys on one ledger. Their production code took that for a rollback, and stopped serving as a witness
of all earlier epochs. On another ledger two members then died or lost a disk, which left the read one answer short.

That wait is necessary. In the second seed, members 1, 2 and 4 of 8 operators report, and witnesses 0, 1, 4 and 7 answer. Suppose that 0, 1 and 4 lie, and 2 was late.
Members 1, 3, 4 and 5, and all witnesses but 7, can then have acknowledged a commit, and every message is the same.

The defect was that nobody could see the cause. `chain status` counted every running witness as readable, and so did the simulated administrator, which therefore declared nothing.
Members now publish the witnesses that their reads await, and the status names them. The simulated administrator goes by the witnesses' notices, and believes only a node with an injected fault.
`NecessaryWaitTest` has those faults among 24 operators, which resume alone, and among 8, which wait and resume after a declaration.

Renewing an epoch at the first notice, and not from an age of 100 blocks, would have avoided both seeds. It was not done: dishonest witnesses could then force a handover in every block, and most epochs are older anyway.

## The exemption for unsafe declarations

The simulated administrator dropped a ledger's deadlines whenever the chain demanded `--force`, even if that ledger had an intact majority and another one was at risk. Now only a ledger
whose Byzantine, terminated and diskless members are a majority is exempt, and the summary counts those seeds. Its safety is still checked.
There a declaration [can void a commit](bugs/withheld-report-after-disk-loss.md), and without one no rule can decide.

## Independent review

| Claim | Verdict |
| --- | --- |
| Safety needs nothing new | Holds, by reading. The two thresholds share 3 members of 5 or 4 of 7, a recovered report does not count, and a declaration never relied on witnesses. |
| A minority cannot cause an unwitnessed epoch | **Was false at any size**, and is fixed; see below. It is still false for a coalition with more witnesses than a write tolerates. |
| What remains | Holds, by reading. |
| The wait for witnesses that lost their state is necessary | Holds, by reading: the answers that remain are those of a commit that three liars hide. |
| The exemption for unsafe declarations | Stricter than before. |
| The simulated administrator | Believing a Byzantine node's notice is sound. But it also believed every later notice of a node that had once lost a disk, which the earlier rule did not, and which would hide a witness that never serves again. It now believes only those about epochs older than the first notice after the loss. |

**Fenced witnesses looked unavailable.** Two members of 5 send one honest member stall accusations that expire before its relay arrives. With its own suspicion it freezes alone, and its report and theirs fence all 15 witnesses.
The two other honest members then write in vain and name the frozen one, and so do the liars. That cost them nothing, and they could have held the next freeze until a declaration.
A fenced witness now answers a write as it does a read, and a member names nobody if a write quorum has answered either way: `UnwitnessedEpochTest.minorityCannotRemoveWitnessesByFencingThem`.
Naming nobody after a single such answer would let one dishonest witness disable the rule. Answering to some members only is the selective acknowledgement of [What remains](#what-remains).

**Small networks.** Among 8 operators, two members are also two witnesses, and a write tolerates one. They can cause an unwitnessed epoch, and then hold its freeze until a declaration, which a read would have ended.
They lose their stakes and no commit is lost, whereas before they could stall the ledger without a penalty: `minorityThatRemovesTheWitnessesOfASmallNetworkLosesItsStakesAndNoCommit`.

Two gaps were only read. No invariant checks that an unwitnessed epoch had a cause, so random seeds would not find another way to force one.
And the chain renews no epoch while one is pending, so a long [relocation](capacity-classes.md) keeps an epoch unwitnessed beyond 100 blocks.
