# Echoes, acknowledged locks and witnesses

## Problem

A freeze could not be decided from a majority's reports, so timeouts chose its base, and could void a completed payment.
The commit rule caused that in two ways.

- **Forks.** After two trips only the leader knows whether an update has committed. Reports `a,a,b,b` of 5 arise both when
  `a` committed and when `b` did. On 400 machines, an equivocation and one withheld report froze a ledger for 20.6 blocks.
- **Hidden locks.** Four of five members can commit without an honest one. If it then reports beside two liars, the reports
  are those of two crashes.

## Options

The model is an exhaustive one of the design, for one epoch of 3, 5 or 7 members. It is `tools/check_freeze_rule.py`.

| Option | Outcome |
| --- | --- |
| Keep the timeouts | Loses a commit when liars and late members are together a majority. |
| Lower vote thresholds | Forks in the model. |
| Leases that exclude a late member | In the model they lose commits or stay undecidable. |
| Wait for every report after a fork; for 4 of 5 otherwise | Safe, but one withholder, or two dead members, stop a ledger until an administrator acts. |
| **Echoes from half of the other seats** | Chosen for forks. One more trip and 10 packets, and no signature or sync. With one echo fewer, the model finds a wait. |
| **Acknowledgements, and witnesses when one is missing** | Chosen for locks. Nothing changes while all members answer. |

A prototype of the echoes, with 10 operators, 500 transfers/s and a 40 ms round trip on one noisy machine, raised the median
from 189–202 ms to 232–239 ms at the same CPU cost. Syncing the prevoted height after the echoes added about 9 ms. That order
is kept: a height that is synced earlier makes a restarted member report a fork. Prevotes sent straight to the destination's
leader won back about 21 ms in the prototype, and are not built.

## What the implementation changed

| Finding | Change |
| --- | --- |
| The bound of 12 echoes past the last synced signature would have to be inferred after a restart, and a new network would start silent. | The limit is a stored number, which each signature's sync raises. A member that never stored one has echoed nothing. |
| A restarted member answers every heartbeat, so the leader would try unanimity and wait 150 ms, for 12 updates. | It votes instead, which makes the others vote. |
| A pending epoch has no proof or start on the chain to echo from. | Its handover's certificate serves. |
| With unsigned acknowledgements, one broken link between two of 3 members stopped the ledger, as did members that reach only the leader. Both had committed before. | When a certificate is overdue, members sign their acknowledgements and the leader relays them. |
| A silent member cost two timeouts: one for its prevote, and one for its acknowledgement. | The first timeout already starts the writes. |
| One write per 100 ms delayed the second of two payments although the ledger was idle. | Bursts of 4. |
| A rolling restart delayed transfers by 506–550 ms in the simulator, against a limit of 500. | Not counting the locked path's extra trips as load gave 489–514 ms. Writing until a returning member has acknowledged a lock then gave 434–449 ms. |
| A node whose rollback a peer has exposed still served as a witness. | It is silent about every earlier epoch. |
| The chain cannot see a witness lose its disk. Among 8 operators, one restore would use up the write tolerance for a day. | The witness tells the members, who renew an epoch of 100 blocks or more. |

A witness that has lost its disk cannot simply resume. It may have answered a read, and acknowledgements from before the
loss may still be in flight. A recovery from all members' proofs would have to void those too; a new epoch does both.

## Small networks

With 8 operators, all are witnesses, 3 may be Byzantine, and writes and reads need 12 answers together. Counting members and
witnesses jointly gains nothing. Hiding a lock takes two lying members, which leaves one liar among the 3 other operators.
A write and a read must share an honest one of those, so they need 5 of their answers together: again 7 and 5, or 6 and 6.
With 6 and 6, a dead operator and member would pause nothing, but a dead operator and two members would wait for an
administrator. The pause is the lesser cost.

An independent check **accepted** that pause as a limit: the thresholds can only move the cost, and the brief's network has 400 operators. [Unwitnessed epochs](unwitnessed-epochs.md) end the stall that no new member ends.

## Measurements

Real processes on 4 cores, a 40 ms round trip, 60 transfers/s, two runs each, before and after
freezes became endorsed. The killed operator led one ledger and held seats on
most others. Latencies in ms:

| Members, operators | No fault: median, longest | Killed for 8 s | Paused member |
| --- | --- | --- | --- |
| 5, 8 | 223, 288; 232, 288 | 260, 510; 274, 642 | 280, 732; 295, 733 |
| 7, 10 | 238, 285; 332, 583 | 334, 661; 396, 826 | 337, 799; 470, 1,229 |

Other work shared the machine. In the last run the load generator was up to 8 ms late at p99, against under 4 ms in the others.

A unit test or scripted scenario fails for each of the 35 mutants of these rules in `check_signing_mutants.py`. The 6 in
`check_simulator_mutants.py` each fail within 10 seeds. A witness that forgets its lock passed 150 seeds until freezes read the witnesses.
