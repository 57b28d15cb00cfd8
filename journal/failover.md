# Leader failover inside an epoch

## Problem

Only the operator could propose. When it died its customers waited 27 s, and up to 222 s when a large ledger was reassigned to a small
machine, while five current replicas stood idle. Four outages of 7 blocks on 8 operators moved four ledgers.

## The design we started from, and what changed

The plan was a PBFT-style view change: signed `ViewChange` messages, a `NewView` that carries a vote threshold of them, evidence for two
`NewView`s, probes of the leader, and forwarding of calls by every participant. `tools/check_failover.py` checks its fork and stranding
rules, which were kept. The rest was simplified by reasoning, before any of it was built, so the alternatives have no measurements.

| planned | built | why |
| --- | --- | --- |
| Signed heads, checked by every member | Unsigned suffixes, seen only by the leader | Safety never depended on them. They stop a dishonest leader from splitting the members only together with new evidence on the chain, because two `NewView`s with different valid bases split them just as well. Without either, the attack needs the lead at a moment when heads differ, and gains one blameless freeze. |
| A request justifies a view | Only a majority of suspicions does; members answer a request with one | One kind of justification. It costs a planned transfer half a round trip. |
| Suspicions name one view | A suspicion supports every view up to its target | Members that disagree on who is alive still move, and a minority cannot steer the operator's grant to an accomplice for good. |
| Probe, then suspect; redial, then suspect | The leader sends beacons; a closed connection is suspected at once | A majority is needed anyway, so one member's false suspicion costs nothing. |
| Timeouts follow round trips | One setting, raised by round trips only beyond 100 ms | Silence between beacons does not depend on distance. It does depend on queues: with a fixed timeout, six starved nodes changed leaders 40 times and froze 7 epochs with no fault. |
| Members suspect a slow leader | The leader yields when its own thread is saturated and a peer's is not | A member cannot tell a slow leader from slow members. A dishonest slow leader meets the escalation and stall timers. |
| Participants forward calls | They redirect, and hold a call while there is no leader | Forwarding doubles the work per call just when a node is short of it, and followers learn of certificates up to a tick late. |
| Finish signature checks before fencing | No wait | A vote or a report still waits for them, and a head vouches for nothing. |
| A freeze ends with the winner's claim | The chain starts the next epoch when the window closes | With failover an epoch needs no live operator. That deleted claims, their endorsements, the predicted outcome and the predicted base, and a crashed winner delays no payment. |

## Smaller decisions

- **No new field names the proposer.** A stored update is tried against each participant's key, the last proposer first. Pushed updates
  are tried only against their sender.
- **A node without a seat appends only committed updates.** A returned operator and a newcomer then check no request signature, and
  cannot be stranded. A member that falls behind also skips the checks of every waiting update that a certificate covers, so its work
  per transfer falls while it catches up.
- **The censorship timer never restarts.** Two dishonest leaders could otherwise pass the lead back and forth. A new leader gets 3 ticks.
- **Staleness is measured from the last commit seen, 5 ticks ago.** A bound against the present would refuse the updates that were in
  flight when an outage began, which some members already hold, and turn every recovery into a freeze.
- **Time comes from the chain's blocks.** Bounding an update's time by each machine's clock would let two wrong clocks stop a ledger. The black-box check then
  stepped the chain's own clock by 4 hours and back: every ledger followed, each stuck at its own millisecond, and 342 of 834 payments waited for a
  destination's clock. The chain now slews, and never goes back.

## What the first runs showed

| run | failure | cause and change |
| --- | --- | --- |
| Simulator, 3 of 300 seeds | 1,100 views in 0.2 s after a healed partition | Every node had every peer marked as disconnected, and suspected each new leader at once. Only a connection that closes during the view now counts. |
| `failover.json`, a delay of 1.5 s on one operator | It regained the lead after 5 s, and transfers waited 3.3 s | Beacons arrive regularly however late they are. Heartbeats now measure round trips, and a node that is much more distant than its peers yields and does not ask for the lead. |
| `reassignment.json` on a machine with three runnable threads per core | 150 leader changes, and two honest operators deposed for censorship | With 2 s blocks, slow commits alone made escalations overdue, and each new leader got 0.6 s. The allowance now doubles, and an operator that shows overload only loses the lead. Counting congested time half was tried and dropped: a dishonest leader causes congestion at will, and missed P2's deadline in 1 of 3,000 seeds. A censor can fake that and keep its stake; it still cannot delay anything for longer. |
| A rolling restart of 40 one-core machines | Waits of 3.4 to 4.2 s after 3 restarts | A JVM that had run for 6 to 9 s got a lead while it was still compiling. It now reports a high load for 25 ticks. |
| `peak-mixed.json` on 400 machines | A saturated leader did not yield for 9 s | Probably no member was under 65% busy, since the median machine was at 60%. A bound of 80% then flapped: 20 to 27 leader changes per run of `efficiency.json`, where all machines saturate together and a member looks idle until it leads. It is now 50%, so such a leader keeps the lead. |
| One client floods an operator with history reads | The operator yielded four times and resigned, as designed for one that is too small, in 25 s | Anyone could evict any operator that way, so the automatic resignation was deleted. |
| 31 of 400 machines killed | Two ledgers, each with a dead operator, a dead member and a slow one, were still frozen 7 and 14 blocks later | A view could start with a majority of heads after half a timeout, so that two of five could not keep the operator from the lead. That strands a slow member whose vote is needed, and its fork makes the report window a disputed one of 30 blocks. The cause is inferred from the logs. A view now needs a vote threshold, as first planned; the operator has the renewal instead. |
| The same three faults on 10 operators | The window was disputed without any fork | A slow leader that holds a seat reported proposals that nobody else had. It now votes for its own proposal only after another member, so it can leave the others out of its report. That adds one trip to the locked path while a member leads and another is dead. |

Sending a proposal before the leader's sync was priced at 8 ms of 201 at the median, and not built. A restarted leader would need a lease
on heights, and a member that had led could not vote until an idle ledger had passed it.

## What the first independent review found

| finding | change |
| --- | --- |
| An operator alone asked for two pending epochs, handed over to the first and then to the second, which the chain had to cancel. Certified payments were lost, or the ledger stopped with every timer off. Several pending epochs were new on the chain, and the members' rule for a handover still assumed one. | Members sign a handover only from the chain's current epoch to a pending one. It is a condition for signing and not for validity, so no honest proposer can be convicted by a later block. |
| A minority kept a restarted operator from the lead until it was deposed for silence, in three ways: certificates without updates, withheld heartbeats, and a retained suspicion that skips its view. | One remedy for the kind: an operator that has not led asks the chain for a new epoch. |
| An operator was accused for a request that it had to defer, with a wait that had accrued under a dishonest leader. | A deferred request counts for nothing, and its resumption restarts the time that counts against the operator. |
| Newcomers asked only the last four epoch numbers for data, empty and cancelled ones included. | They look back from the epoch that made the base. |

## What the second review found

| finding | change |
| --- | --- |
| The renewal was bypassed: any certificate reset the operator's timer, but only a proposal reset the members'. | A lead counts for the operator only after a block. |
| One response with 64 invalid updates of an ended epoch cost 64 reloads of the state. | A peer that costs a reload is ignored for such updates for 3 blocks. |
| An invalid update in a member's suffix froze the new leader alone. | Only an invalid update of the leader, or one that was in the log, freezes. |
| A view that was shown only to other ledgers drew their deliveries to a dishonest member. | They relay it to the participants, which then enter it. |

## What 100,000 seeds and the suite found after the reviews

| finding | change |
| --- | --- |
| The limit on reloads stalled a ledger for good: a replica on a fork distrusted the base's only honest holder, whose update did not link to that fork. | Rollbacks are rationed by peer, without distrust, and updates that lead to a recorded end count as committed. |
| Commits of an epoch that the chain had not yet activated were not counted, so its activation looked like a stall. | The session counts certificates itself. |
| Two members that withheld heartbeats kept a restarted member from ever signing. | It asks for a new epoch after 10 blocks. |

Three runs of 100,000 new seeds failed 30, 33 and 15 seeds, the last with these changes. Six traced failures of the safety invariants were faults of the
simulator: a coalition that was a majority of a ledger that it did not target, members that turned Byzantine after an epoch's end or were convicted in its last block,
and a lost restore marker. Its fault model now counts those.
