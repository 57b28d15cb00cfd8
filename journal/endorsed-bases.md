# The chain's side of a freeze without timeouts

## Problem

The chain closed a report window after 0, 3 or `dispute_blocks` blocks, by how well the reports agreed. Both timeouts were wrong.
Two dead members of 5 look the same as two slow ones behind two liars, so a timeout could [void a completed payment](bugs/liars-with-late-members.md).
And one withheld report beside a fork kept a ledger frozen for 30 blocks. If a majority was gone, nothing could freeze the epoch, so its customers never got their money.

## Decision

The members select the base, and the chain takes a majority's endorsements of it. It selects a base itself only when every member has an intact report or is declared lost.

| Question | Options | Choice |
| --- | --- | --- |
| What is endorsed | A header; an update's id and its `handoverEpoch` | The id. The origin of an opened ledger has no header, and one endorser is honest, so the chain needs none to trust the handover. |
| Who collects endorsements | The mempool merges single ones; the members | The members. A member endorses again whenever its selection changes, so the mempool would need an entry per base, which a minority can multiply. |
| A certificate above the endorsed base | Refuse it; drop the endorsement | Drop the endorsement. Only a dishonest majority causes this, and the chain may have paid a withdrawal on that certificate. A higher lock changes nothing, because a liar can reveal one late. |
| A stale endorsement beside new reports | Refuse the transaction; apply the reports | Apply the reports. The mempool merges both, so a refusal would drop honest reports. |
| A report of a lost disk | The first report stands; an intact one replaces it | It is replaced. It carries nothing that the chain could lose. |

## Removals after one block

A non-reporter's seat is redrawn after 1 block while fewer than the vote threshold are present, and otherwise after 3.
The rule as designed has a gap. A member that restarts can already have a removal from an accusation. A coalition then omits a running member's report, so that too few
are present in the block of the freeze, and the older removal expires at once and for free. So no removal expires early in the block that starts the window:
`SeatTest.shortensNoEarlierRemovalInTheBlockThatLeavesOutARunningMember`. Newcomers keep 3 blocks.

The design also lets every contested stall wait for its non-reporter's removal, because with unwritable witnesses the next epoch would stall again. That made a restart of all participants
beside one dead member pause for about 5 blocks instead of 1.8. The window now waits only if the reports hold a lock above every certificate, which is what unwritable witnesses leave.

`CoalitionTest`, 5 seeds of 1,000 blocks with 200 operators of which a tenth collude: 1,298 draws and 7 captured quorums, where fresh draws give 11.1. No honest member lost a seat. The control without presences captured 22 in 251 draws.

## Witness sets

- Every epoch gets a set, an empty one if it has 3 members. A node then learns from `assignedAt` alone whether an epoch predates format 4.
- The fault bound also uses the epoch's own quorum, whose honest majority the epoch assumes anyway. That can only lower it, which helps pending epochs in small networks.
- An early renewal happens only if a fresh selection has fewer unavailable witnesses. Otherwise a network of 8 with two convictions would hand every ledger over every 100 blocks, to the same witnesses.
- The smaller of the two tolerances decides an early renewal. With the read's alone, one dead operator of 8 used up the write tolerance for a day: 170 blocks later, a killed member paused a payment for 47 s in the simulator.
- Renewals share the third of a block that requested ones have. The sets of an upgrade all expire in one block, and each causes an urgent handover.

## Confiscation

The chain deposes the non-reporters of a window that is `silence_blocks` old. A withholder's node runs, and redeems at once. Refusing the redemption would cost an honest member
its stake if it reports in the last block. So the redemption is accepted, and no stake is returned while the report is missing, not even that of a resignation.

A restarted member used to report only after it had heard a majority. One that reached only the chain, beside a member that withheld its endorsement, forfeited its stake while it ran.
It now stops waiting after half of `silence_blocks`. If its disk was rolled back, that report is false, as any after a rollback that no answering peer detects.

A member that claims a lost disk escapes confiscation, because the chain cannot tell it from an honest one. `--withheld` is the only remedy.
An independent check **accepted** that as a limit: both members send the same report, so any rule that takes the liar's stake takes an honest one after a disk failure.

## Declarations

A declaration is a transaction under the chain's key, so it replays, and every node sees it. The former `lost_operators` was configuration of each process, which a restore could reinstate.

- It ends with the operator's next presence, so it cannot weaken a freeze years later. It stays in force for the epochs that were frozen meanwhile.
- An operator that has reported a lost disk keeps its ledgers and seats, and only the frozen epochs stop waiting for it. The design deposed it too. After a restore of every node, that would vacate every ledger and leave no candidate for any seat, without making anything safer.
- It names the height at which it was signed, and is refused after a later presence. Anyone can copy it from a block.
- `--withheld` convicts. A second kind of forfeiture would need its own rules for redemption, seats and presence.
- The check for `--force` covers pending epochs, which commit before their handover reaches the chain.
- It also demands a majority in an epoch of an earlier format, where only the co-signers hold a lock, and beside a convicted member, whose report can omit a unanimous commit.
- A member that was declared with `--withheld` could still send an empty intact report in the 3 blocks for certificates, which voided a commit that every survivor listed. Now only its proof counts.
  The report of a declared member without a conviction still counts. The chain cannot tell it from that of a returning honest member, which keeps dishonest survivors from forging the base.

## Salvage

`operator salvage` imports only updates that lead to a valid certificate or to an update on the chain. It never truncates the log, whose uncommitted updates the node may have signed.
It prefers executing updates to importing a snapshot, which is faster but leaves a gap in the history.

## Old blocks

Blocks of formats 2 and 3 replay under the timeouts. Taking the outcome from the signed block would have deleted that code, but a due window also requests removals and redraws a quorum in blocks without an outcome.

## On real processes

An independent check, with 12 operators, quorums of 5, blocks of 2 s and 40 transfers a second, mostly from ledger 0. **No run lost a completed payment.**

| faults on ledger 0 | promise check |
| --- | --- |
| Equivocation, a liar and a withholder; a member paused; the chain and three witnesses killed | Passed. An earlier run left 81 transfers unresolved (P5): a build starved its cores, and ledgers froze before any fault |
| Equivocation with a dead member and two liars; six witnesses and a member killed, and another isolated | Passed |
| Equivocation with two liars and two members 600 ms late; every process killed 0.7 s later | Passed |
| The operator killed, two liars, and the other members partitioned or paused; witnesses and the chain killed | Passed. Three other ledgers froze, but not this one |
| Equivocation and a liar; one member isolated, one wiped and one paused; two witnesses wiped; the chain stopped | Passed |
| Equivocation and a withholder; a member and a witness wiped; members paused and killed; the chain killed | Passed |
| The same, but the withholder and both wiped nodes share another quorum | Failed twice (P3): such a ledger stays frozen, because [no majority is intact](../docs/protocol-freeze.md#what-a-freeze-waits-for). No declaration was made, so its history is unchecked |

## One dead member of 7

**On 32 quiet cores, the target of 2 s is met.** Each commit ran `bin/tarnwell-lab run workloads/outage/dead-member-of-seven.json` with its own lab and the workload file of `9b41743b`.
The rows are in the order of the runs. Every run passed the promise check and completed every transfer. All columns but the last describe the timed phase.

| commit | longest wait, ms | p99, ms | p50, ms | server cores | longest wait in the warm-up, ms |
| --- | --- | --- | --- | --- | --- |
| `16d4a8f2` | 398 | 318 | 180 | 6.5 | 279 |
| `9b41743b` | 672 | 449 | 191 | 5.8 | 221 |
| `16d4a8f2` | 409 | 319 | 180 | 6.4 | 215 |
| `9b41743b` | 604 | 476 | 193 | 5.6 | 227 |
| `16d4a8f2` | 396 | 319 | 177 | 6.3 | 234 |
| `9b41743b` | 715 | 509 | 206 | 6.4 | 237 |

**`9b41743b` is slower in every pair:** its median longest wait is 1.7 times that of `16d4a8f2`, and its median p99 1.5 times.
The difference follows the kill at 33 s: the longest wait of second 32 was 319 to 360 ms against 330 to 358 ms, and that of second 34 was 565 to 696 ms against 338 to 385 ms.
[The new pacing](cascade.md) is a possible cause, but no run isolated it.

**On 12 contended cores, the target was missed.** The longest waits were 2.2, 8.3 and 9.6 s at `5db090e7`, and 1.4 and 3.5 s at `16d4a8f2` in between. The last two runs of `5db090e7` had waits of 7.2 and 9.6 s before the fault.
In the last run the 12 cores were about 93% busy, of which the run used 3.0, and the wait came before the kill. The others' waits came 15 s or more after it, several while the seat was replaced, with slow syncs on most nodes at once.
So these runs neither show nor exclude a cost of the new pacing. No run had 12 quiet cores. The simulator, without CPU costs, gives 0.36 and 0.41 s for two seeds, through the seat's replacement.
