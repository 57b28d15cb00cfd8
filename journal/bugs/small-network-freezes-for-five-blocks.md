# In a small network, two dead nodes and a paused one stop the ledgers for 5 blocks and more

**Status:** fixed. What remains is the pause of [a dead minority](j28-minority-pauses-ledger.md) and that of [too few witnesses](../echoes-and-witnesses.md#small-networks).

**Found by** a tester of release 0.4.0. Among 10 operators with 2 s blocks, two that sat in most quorums were killed, and a third was paused for 6 s. All ten ledgers froze, and waits reached 16 to 18 s.
That workload was not kept. `workloads/outage/small-network.json` reproduces it with quorums of 7, where a write to the witnesses tolerates one dead node.

## Why each ledger froze

| The ledger | Its freeze | Where the blocks went |
| --- | --- | --- |
| Lost two members, or one and the paused one | Is needed, unless the pause ends first | 1.1 to 2.2, as designed |
| The same, and the paused member returned before the freeze's block | Could no longer help | It waited 3 blocks for the dead member's removal, since a lock without a certificate counted as a sign of unwritable witnesses. That also happened in a large network |
| Lost one member, and more witnesses than a write tolerates | Is needed: only a quorum without a dead member commits without witnesses | 1 for the stall timer, up to 1.3 for the freeze's block, and 3 for the removal. Only a lack of votes had the early removal |
| Lost two members and the paused one | Needs the paused one | After its return the members waited the whole activity timeout again, which is 2 blocks of 2 s |
| Lost two seats, with only one running candidate | Is needed | The dead member kept the other seat, for its lower id, and not the paused one. When that returned, no handover could commit, and a second freeze waited for the timeout of the first commit: 4 blocks of 2 s |

## Fix

- A member whose write is overdue accuses missing votes, so the chain publishes the removal before the freeze.
- A freeze awaits a non-reporter's removal only if a majority of the reports names it as blocking a lock, and the removal then expires after one published block. That replaces the inference from a lock.
- Once the blocking member has left its removal unanswered for a block, or a pending epoch replaces it, members accuse a stall without the timer.
- A seat without a candidate stays with the member that has been absent for the shortest time.
- After a majority returns, the other members get a failover timeout to follow if the chain has missed them too.

No threshold and no rule of the selection changed, so `tools/check_freeze_rule.py` did not.

Longest wait in blocks of 10 s, in the simulator, 40 ms apart, over three phases of the block:

| Operators, members | Faults | Before | After |
| --- | --- | --- | --- |
| 8, 5 or 10, 7 | Two dead | 4.7 to 5.3 | 2.2 to 2.7 |
| 10, 5 | Two dead, one paused for 3 blocks; no ledger has all three | 4.7 to 5.2 | 2.2 to 2.7 |
| 10, 5 | The same, for a ledger that has all three | 4.3 to 5.2 | 4.2 to 4.7, of which 3.4 lack a majority |
| 16, 5 | One dead, one paused for a block | 4.2 to 4.7 | 1.2 to 2.2 |

On real processes, with that workload and 12 cores of their own, the longest wait was 17.9, 18.0 and 19.0 s before, and 10.0, 10.7 and 11.2 s after. The pause ends 9 s after the kills.
All ten ledgers still freeze: each has a dead member, and two dead nodes leave no write quorum. Five of them froze twice in one run before, and one in a run after.
With quorums of 5 and two operators with 7 seats, 6 ledgers freeze, and the wait fell from 12.2 to 10.6 s in one run each.

## Options that were not taken

| Option | Why not |
| --- | --- |
| Resume at once in an [unwitnessed epoch](../unwitnessed-epochs.md), and rotate later | Saves up to a block, but one more dead member in the next 5 blocks would need an administrator |
| A vote threshold of naming reports | One liar, or a member that returns from a pause, would prevent it |
| Accuse a stall as soon as a write is overdue | With 2 s blocks it would freeze ledgers that a witness's pause of 6 s does not freeze today |
| Without the choice of the substitute, and the freeze for a pending epoch | On real processes the wait stayed at 19 s. The simulator's quorums of 5 had enough candidates, and showed none of that |
| The first two changes alone | A freeze that preceded any overdue write resumed with the dead member, and the next epoch waited 3 blocks for its first commit: 5.9 blocks against 4.2 |
| Move tolerance from reads to writes | A dead minority beside one more dead node would wait for an administrator |

**Cost.** A coalition with more witnesses than a write tolerates, or two members beside an honest one that reaches too few witnesses, can have a restarting member's seat redrawn without giving up their own. That member must be unable to prove its presence for a whole block; it had three.
A ledger that freezes twice, as in the fifth option, gets a new quorum, as after any second contested stall.

**The lead about 12 operators** with 7 members did not repeat: a write tolerates two dead nodes there, and in a run on real processes only the 5 ledgers with both dead members froze. With uneven seats or mixed quorum sizes the tolerance can differ. The manual now gives it by size.

**Tests.** `SmallNetworkOutageTest`; in `SeatTest`, `resumesWithTheDeadMembersReplaced`, `minorityNeitherShortensARemovalNorDelaysTheNextEpoch`, `seatWithoutACandidateStaysWithTheMemberThatWasPresentLast` and `blockingMemberKeepsItsSeatByAPresenceInTheNextBlock`.
