# Capacity classes

## Problem
Seats were drawn uniformly. After any fault a one-core node could get a seat on the busiest ledger, where two such members stall it, and a node with a small
disk could be drawn into the largest history. In `workloads/national.json` two ledgers carry 20,000 and 25,000 entries a second, and 576 of 700 machines have one core.
Any rule that narrows a draw also helps whoever wants to capture a quorum ([seats.md](seats.md)), and anyone can send a ledger traffic.

All probabilities below come from `tools/simulate_seats.py`, for a coalition of 10%.

## Where the records live
Clients of 0.3.0 refuse unknown fields, and they read `OperatorRecord`, `LedgerRecord`, `NetworkParameters` and `Header`. So none of these has a class or a count.
The records are one optional field of a block, which is absent in a network without classes, and the status has a route of its own.

An admission is a file, outside the blocks. A class changes draws and so must replay, which makes it a transaction of the chain's key. It names the node key, so
it can precede the registration, and a revision, so that a replay cannot undo a later change.

## How the chain learns a load
| option | result |
| --- | --- |
| A counter in the header, read from anchors | Every receipt holds a header, so released clients could no longer pay. A ledger with only local traffic never anchors |
| The header's height | Updates follow time, not load: a hundred times the traffic makes at most about three times as many |
| A result leaf with the totals, and its proof | A new rule in the ledger's state machine, and a leaf in every block of every ledger |
| **Members sign what they measure, and the chain takes the value that a majority reaches** | Chosen. No stored byte changes. The size is the sum of the wallets' sequences, which a snapshot gives too |

A recorded load only rises. With a load that decays, each cycle of a flood, a quiet period and a small newcomer would buy another redraw.
Reports need 25% growth, so a ledger that grows a millionfold sends about 60.

## How an outgrown quorum changes
The plan was to replace members gradually. A coalition would trigger that where it holds one seat fewer than a majority:

| rule | capture, quorum of 3 | of 5 | of 7 |
| --- | --- | --- | --- |
| Replace only the small members; the coalition's are large | 19% | 27% | 34% |
| Replace every member, one per epoch, in random order | 11% | 11% | 11% |
| **Redraw the whole quorum, and switch in one handover** | 2.8% | 0.83% | 0.27% |

The second rule looked blind, but every mixed quorum on the way serves, and one with the two old accomplices and one new is a majority. So only the copy is gradual.
A pending epoch already makes newcomers copy in the background, but its handover was forced after 10 blocks, and a history takes hours.
The chain now marks such an epoch as a relocation, and its handover waits for a majority with the history. Members time the leader from that moment, so it cannot put the move off.

A fault clears the mark. The alternative kept two seat lists, to repair the old quorum while the new one copies. It would have touched every rule of removals and freezes,
for a case that now ends as a whole redraw after a stall always has.

A single undersized member is replaced alone. Either the administrator lowered its class, or a padded pool gave it the seat, and then the second draw only completes the first:
a coalition that hides operators to shrink the pool loses as much in the first draw as it gains in the second.

## The pool
Three dishonest operators that alone have the highest class would take every ledger that they load. A least pool of 8, 16, 32 or 64 leaves them 4.6, 0.88, 0.14 or 0.02% per draw.
The default of 32 keeps four of them below the 0.86% of a network without classes, and needs only 40 large machines.

A short pool is padded with random operators of the next class. Adding that whole class would turn the loss of one large node into a nearly uniform draw.
The padding has its own seed; with the draw's seed, the operators that won the padding would also win the seats.

## The sum of a node's seats
With 48 large machines, a replacement on one of the two busiest ledgers lands on a participant of the other about once in seven draws.

| rule | capture, class of 70 | of 700 |
| --- | --- | --- |
| Ignore the sum | 0.58% | 0.83% |
| Skip every operator without room, down to the least pool | 4.0% | 100% |
| **Skip at most an eighth** | 0.83% | 1.21% |

The figures assume that the coalition has overloaded only honest operators, and as many as the rule skips. The chosen rule is therefore not neutral in that worst case.
Ledgers of class 0 skip nobody. A ledger may take a quarter of a class, which leaves room for the seats that no rule sees, and the status commands name a node that exceeds its class.

## What a core carries
The first default was 4,000 entries a second per core, so one core got ledgers of up to 1,000. In the [run on 487 machines](earlier-national-runs.md), ledger 13 had 860 and six one-core members,
and its median rose to 2.9 s. These are the machines without failed links at 55,000 transfers/s, by the entries of all their ledgers:

| cores | entries/s | machines | busy, in percent of a core, with the tunnel | steal |
| --- | --- | --- | --- | --- |
| 1 | 250 to 400 | 79 | 66 | 6 |
| 1 | 400 to 600 | 175 | 70 | 8 |
| 1 | 600 to 1,200 | 96 | 71 | 10 |
| 2 | 400 to 600 | 24 | 91 | 10 |
| 2 | 1,200 to 3,000 | 11 | 95 | 6 |
| 8, ledger 0's leader | about 20,000 | 1 | 460 | 4 |

**The slope was right, and the intercept was missing.** An entry costs a member about 100 µs and a leader 200, but about 0.7 cores go to updates, connections and steal at any rate. So one core could never
carry 4,000. A class is now 4,000 for each core beyond 0.75, and one core gets ledgers of up to 250. The two-core machines were half idle, and their limit falls less, from 2,000 to 1,250.

**The rate alone did not stop ledger 13.** Seven other ledgers of 500 to 1,000 entries/s had one-core members, and medians of 410 ms (at most 557), against 360 for busier ledgers on two cores.
Ledger 13 also had an unreachable member, which forced the locked path, and a member that lost 23% to steal and had no idle time. The new limit buys slack for that case.

The number of classes, the least pool and the draws are unchanged, and the odds above already assume that a coalition can raise any ledger to any class. Two things change. The flood that buys
a ledger's first redraw takes 75,000 entries in place of 300,000. And more ledgers draw among the larger machines only, so the assumption of few dishonest operators in each class covers more of them.

## The whole chain under attack
`CoalitionTest` runs 200 operators for 1,000 blocks, five times. With three classes, the coalition also raises the load of every ledger where it holds two seats, and of others at random.

| network | quorums drawn | captured | expected of fresh draws |
| --- | --- | --- | --- |
| Without classes | 1,298 | 7 | 11.1 |
| With classes and inflated loads | 2,942 | 12 | 25.2 |
| Control: members do not defend their seats (one run) | 251 | 22 | 2.1 |

No honest member lost a seat outside a whole redraw. A draw is no easier to win, but there are more: at most one per ledger and class, ever.
Charging the opening fee for it was rejected, because an outsider's traffic would then cost an honest operator money, and a poor one's ledger could not move.

## The simulator
400 seeds, all with classes, broke no invariant. The first version of `SeatsFitTheirLedgers` missed the mutant that keeps an outgrown quorum: it excused every ledger
while any was marked as relocating, and that mutant set the mark. It now also requires a pending epoch.

## Independent review
`RelocationTest` now restarts every process, freezes the ledger beside false reports, and renews the pending epoch during a relocation. None loses a commit, a seat of the draw or the history.
`CapacityIT` runs three `set-class` commands at once: one applies per block, and the others fail with the advice to repeat them.

**One newcomer can end the wait.** Any participant of the pending epoch may request a renewal, as does an honest one that lost its disk. Ten blocks after its start the relocation then completes without the history,
and [payments with undated ids wait](bugs/payments-wait-for-backfilling-majority.md) for the copy. Ignoring a newcomer's renewal is no fix by itself: each registers another pending epoch, which stays open until the handover.

By reading, false load reports and narrowed draws give a coalition nothing beyond the numbers above. `SeatRetention` excuses one whole redraw per rise of the seat class, and a member below that class.
It takes the class from the chain, and would accept a rise that replaced only the small members; `CapacityTest.outgrownQuorumIsRedrawnWhollyAndOnlyOncePerClass` covers that.
