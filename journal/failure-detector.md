# One failure detector and one progress timer

## Problem

Three monitors and the handover policy kept 21 rows of timers, most of them multiples of the block. Two kinds of failure followed.

**Load looked like a fault.** Queueing delay does not shrink with the block. With 2 s blocks, 5,000 transfers/s on two cores caused 58
freezes and 119 leader changes; the same load with 10 s blocks caused none and 2.

**Each excuse for load was an attack.** The censorship timer ran only while the member was caught up, updates committed, and the operator
reported no overload. A new leader's allowance doubled. A review scripted three attacks:

| attack | result before |
| --- | --- |
| The operator keeps each member one update behind at the instant of its tick | It censored for 100 blocks, alone |
| Two members withhold their suffixes from honest leaders, and commit empty updates in their own views | Censorship for 100 blocks, or an honest operator deposed |
| A false `NewView` hides the updates from one member | Two accused a stall and one suspected the leader; each transfer waited 25 blocks |

A leader that received nothing still sent beacons, so the first timer to fire was the one that seizes stake. A member's restart reset the
silence timer, and three members restarting in turn kept a dead operator in place for 100 blocks.

## Options

| option | outcome |
| --- | --- |
| Close each attack with a condition | The review's prototypes did. Rejected: every condition on the timer is an input that the timed party can control. |
| One timeout for everything: suspicion after a block, stall after two | Reasoned only. It adds a block to every outage from dead members, so an uncommitted update goes to the stall directly. |
| Suspicion after half a block | Reasoned only. The proof of censorship takes up to 9 ticks, so a censor would lose the lead before any member could blame it. |
| Delete the timer for an operator that does not lead | It removes the forced return and one renewal. But an operator that beacons and proposes nothing would then keep its ledger for good. Kept. |
| Merge the beacon into the heartbeat | Not built. A heartbeat is encoded per recipient and carries a signature; a beacon is three integers, and now goes both ways. |
| **One timer without excuses, which ends in a blameless stall** | Built. |

## Design

- `ProgressTimer` runs whenever a majority is heard, which the honest members alone are. It cannot cost stake, so it needs no excuses.
- `CensorshipCheck` alone can cost stake, and uses no clock of the member: the operator acknowledges a later heartbeat, its own clock advances by
  1.5 s, and it then makes an update without the work. The old echo added the time for which the sender had held it, so it kept advancing on a
  dead link; the two are now separate fields. A censor can withhold its acknowledgements and keep its stake. It still loses the lead.
- Members return each beacon, and a leader without a majority's answers yields. Merely falling silent would cost a second timeout.
- `Timeouts` gives floors of 2, 4 and 8 s. The price: with 2 s blocks, a ledger that lost its vote threshold freezes after 8 s instead of 3.2 s, and
  a censor delays a credit by 4 s instead of 2 s. With 10 s blocks nothing changes.
- The bound on an update's age also shrank with the block: with 1 s blocks, an update that queued for 2.5 s was refused for good. It has the floor too.
- `SilenceTimer` is stored in whole blocks. Any update of the operator resets it, so a member that was down forgets a silence that ended meanwhile.
- One start-up period of 20 s replaces 16 s, 25 ticks and 45 s. One renewal delay replaces three. The table has 13 rows.

## What went wrong

| finding | change |
| --- | --- |
| With two dead leaders in a row a transfer waited 3,026 ms, against a bound of 3,000. The old timer counted whole polls, and so fired up to 200 ms early. | The check is scheduled for the deadline itself. |
| Members then disagreed on the timeout: one that saw the majority's suspicions just before its own deadline did not double it. | A deadline within one poll counts as expired. |
| A member that awaited its restart handshake suspected nobody, so two members that ignored it could censor. | A suspicion needs only a connected majority. |
| Disputed report windows rose from 1 to 8 in 300 seeds. The first guess was view changes among members that lack a vote threshold. | Wrong: the old detector had 14 under the same, newer simulator. In the traced seed an unanswered fetch deferred the one before the report. Frozen members now fetch at once; two later runs had 8 and 3. |
| A leader stamped a chain height at the edge of the age bound. One member of three refused it, also when an honest leader inherited it. | Inherited updates have no age bound. |

## On real processes

Eight operators and the chain on two cores, 5,000 transfers/s for 60 s, one run each. Neither backlog had drained when the lab stopped waiting, so both runs
fail its check of final outcomes; the second also missed P2's deadline.

| blocks | cores | completed | freezes | accusations of censorship |
| --- | --- | --- | --- | --- |
| 2 s | reserved | about 1,400/s throughout | 0 | 0 |
| 1 s | shared with builds, at a load average near 50 on 32 cores | about 900/s | 1 | 0 |

In the second run, overdue escalations caused two view changes in a row, and an update stayed uncommitted across them for the 8 s floor. Restarting
that timer with each view would let dishonest leaders postpone the stall for ever, so it was left.
