# A generative coalition replaces the menu of attacks

## Problem
The first simulator passed 100,000 seeds. Reviews then found defects that lost a payment, captured a quorum or stopped a ledger.

| why it missed them | example | change |
| --- | --- | --- |
| Each attack was a behavior written for a defect that its author had already imagined. None varied rate, depth or size. | Invalid updates, sent faster than members check signatures, suppressed their reports. | Strategies are drawn from generic effects on every message and transaction type. |
| The fault model made a Byzantine node honest in any seat beyond the minority. It assumed what the seat rules had to prove. | Repeated rotations shed honest members. | No cap on seats; promises are checked per ledger; `HonestMembersKeepTheirSeats`. |
| Liveness was checked only after the faults, and an expired request counted as finished. | Slow votes kept a censor in office. | Deadlines in blocks, which run while the coalition acts. |
| Messages and transactions had no size limit. | A withdrawal's proof exceeded a transaction. | `SizeLimits`, and leaders that pad and fill updates. |
| A rollback was excused whenever the node itself had not noticed it. | A rolled-back operator signed twice during a rotation. | It is excused only if no answering peer held the signature. |
| Signature checks took at most 1.6 ms. | The race of the first row could not occur. | Up to 51 ms. |

The mutants had the same blind spot: all five weakened the commit rule, which was the part that had a model.

## Options
| option | result |
| --- | --- |
| One more behavior per defect | Finds only those defects. They became scripted scenarios instead. |
| Random bytes on the wire | Nearly everything fails the signature check. |
| Mutate typed records and sign them again, with drawn policies for leading and voting | Chosen. A new message needs no code. |

## Calibration
Before any fix, 188 of 6,000 seeds failed. Failures were attributed by invariant and by sampled traces.

| defect | seeds |
| --- | --- |
| An honest member loses its seat | 83 |
| Slow votes break the deadline of a transfer | 64 |
| An escalated request is never decided | 17 |
| Stale anchors postpone a debt | 6 |
| A committed withdrawal cannot be paid | 5 |
| A rollback during a rotation | 4 |
| Suppressed reports; one lost a payment | 3 |
| An endless freeze, not attributed | 1 |
| Faults of the simulator | 5 |

It found none of the defects that need a bulk of a particular shape or several timed steps. On release 0.2 it missed 12 of 21 mutants: unchecked signatures (2), restarted signature checks, a delivery's certificate, the anchor timer, the signing limit, escalations of an unheard operator, a later epoch's update, a syncing member's denial, and three size rules. [A later count](mutants.md) names the test for each miss.

## Found in the new design
| seen as | cause |
| --- | --- |
| `BoundedWork`, 1% of seeds | Views changed at round-trip speed after a partition. |
| `Liveness` | The uncertified suffix grew with each stalled epoch. |
| `Atomicity`, 5 of 900 | A frozen epoch's base took a leader's future time. |
| `HonestAnswersVerify`, 3 of 2,400 | A lagging member denied an open wallet. |
| `StallsEnd`, 1 of about 2,000 | A member sent its peers a report, then committed to another lottery secret. The chain refused every freeze that included the report. A report's validity no longer depends on its secret. |
| `Durability`, 1 of 2,000 | A leader handed over from one pending epoch to another, which the chain then cancelled. A review found it too. |

## Cost
A seed takes about 0.7 s of CPU on a loaded machine, up from 0.14 s. The profile is flat: beacons, longer runs and larger updates all add to it.
