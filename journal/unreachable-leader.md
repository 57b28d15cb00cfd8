# A leader that only its members can reach

## Problem

In the [run on 487 machines](earlier-national-runs.md#the-283-violations), wallets could not reach four leaders. Their members heard them, and escalated requests committed in time, so nobody suspected them.
Escalation is a defence against censorship, with 64 slots per member. At 240 transfers/s it took 3 s, and at the peak 150 to 220 s.

## Options

| option | verdict |
| --- | --- |
| More escalation slots | Not tried. Every request would still wait for the escalation delay, and cost each member a call and a signature check. The bound also keeps priority work within one update |
| Members suspect a leader when they get many escalations | Not tried. They cannot see its direct traffic, so any client could depose a busy leader |
| The leader compares forwarded requests with direct ones, and yields | Chosen. It needs no new message, and uses the existing yield |

## Design

A wallet calls the leader before it escalates, so a reachable leader receives at least one direct submission per forwarded request. `ReachabilityPolicy` yields after a window of 4 s in which
the leader proposed at least 16 forwarded requests, and four times as many as it received directly. Refused submissions count as direct, so an overload is no reason.

- **A client can imitate the signal**, on a ledger with little direct traffic, by calling only the members. So a node yields for this reason once in 2 minutes, and the operator does not ask for the lead in that time.
  That allows one yield per participant in that period, and another in a new epoch. An honest operator leads again when its backoff ends.
- **The duty to lead overrides the backoff**, as after a yield for load, so the operator is not deposed for silence.
- **A majority of the members must have forwarded, and the successor is the one of them that led least recently.** A forward shows that wallets reach that member. Claimed capacity does not count.
- **A node that wallets called as a follower does not yield for 2 minutes**, since they reach it. So an imitated signal cannot pass the lead on until a dishonest member has it.

In `UnreachableLeaderTest`, at 8 payments/s and 40 ms apart, every payment from 10 s after the fault takes under 1 s. Without the yield each waits for the escalation delay of 2 s.

The first version also counted `MultiTransfer` parts, and failed `floodOfEscalatedPartsDeposesNoHonestOperator`, whose operator must keep the lead.
Parts no longer count: escalation carries up to 256 rows in each, so they need the yield less.

## What remains

- The thresholds are reasoned, and were checked only in the simulator.
- While the fault lasts, the operator leads again every 2 minutes and in each new epoch, and payments are escalated for 4 to 8 s.
- A leader keeps the lead if direct submissions are over a quarter of the forwarded ones, or if only reads and parts are escalated. Wallets that cannot reach it then still depend on escalation.
- A dishonest member can [gain the lead of a quiet ledger](bugs/forwards-gain-lead.md) in its turn, by escalating to a majority.
- There is no yield if wallets reach only a minority of the members. A successor that becomes unreachable keeps the lead for up to 2 minutes.

## Independent review

The yield cost no operator its ledger. The duty to lead ends the backoff after two thirds of `silence_blocks`, and members accuse an operator that they hear only after twice `silence_blocks` without its lead.
Simulated forwards for 5 minutes caused no accusation with `silence_blocks` of 1, 2, 6 and 30, at blocks of 10 s and of 1 s. The successor followed the protocol in these runs.
`backoffLongerThanTheSilenceLimitCausesNoDeposition` tests the three small values at 10 s.
