# The packets of a small node

**Status: the messages between a ledger and all operators are cut. The commit path's are not, and `tiny-updates` gained nothing.** The gains are simulated or computed; no run on separate machines compares them.

## Problem

In [the national run](earlier-national-runs.md) a one-core machine spent 37% of its core on sending. Its records give, as medians of 379 such machines:

| per second | idle | 27,500 transfers/s |
| --- | --- | --- |
| TCP segments of all interfaces | 2,335 | 5,636 |
| The hosting's tunnel: its processes and the soft interrupts, ms | 191 | 406 |
| The server's core thread: user, system, ms | 28, 6 | 149, 32 |
| KiB that the node sent; that the tunnel sent | 70; 120 | 322; 430 |
| The tunnel's packets, estimated from its overhead and its acknowledgements | 650 | 1,450 |

So "60 µs per segment" misled us. One packet of ours passes several TCP connections, and **costs about 0.27 ms, nearly all outside the server.** A bare ACK passes the same way. Fewer system calls in the server could save 3% of the core at most.
Our idle messages explain the 70 KiB, but only about 220 packets. We take the other 430 to be the tunnel's probes of its peers, about one each; that is an inference.

## Counts

`tarnwell-lab scale` now estimates packets and bare ACKs by message type. These are per second for the middle half of the nodes: `national.json` without faults at 200 operators and 8,600 transfers/s,
with every node's load fixed at the 41% of that run by a local patch. The ACKs assume Linux's delayed ACK at its best. The simulator's trips vary by half, which causes its locked path.

| kind | data | ACKs | grows with | needed |
| --- | --- | --- | --- | --- |
| Echoes | 128 | 102 | Updates × members² | Yes. They flow one way, so no data carries their ACKs |
| Proposals, with their tags | 57 | 13 | Updates × members | Yes |
| Prevotes and votes | 70 | 29 | The same | Yes |
| Direct prevotes | 76 | 39 | Deliveries × members | They save a trip |
| Locks and witnesses | 41 | 18 | Slow members | |
| Pushes | 14 | 6 | Deliveries | Yes |
| Channel notices | 12 | 11 | Channels used, to one packet per peer and block | Yes, for P2 |
| Heartbeats | 16 | 5 | Seats × members | Yes |
| Certificates | 8 | 4 | The same | About half |
| Beacons | 1 | 0 | 50 and 25 on an idle node | Yes, for failover |
| Announcements of a leader outside view 0, computed for 700 | 70 | 70 | **Operators** | No |
| Idle frames, computed for 700 | up to 35 | up to 35 | **Operators** | Half. Announcements replaced them |
| Wallets' calls, estimated | 30 | 30 | Calls | Yes |

A node polls the chain once a block, and relays a block only to a peer that lags. At this size two nodes rarely share two ledgers, so one heartbeat per peer would save nothing; a node's heartbeats to one peer already share a packet.

**The least** at this rate of updates is about 500 packets: echoes, proposals, prevotes, pushes, notices, heartbeats, idle frames and calls, with the ACKs that no data can carry. At 700 operators the sum would be about 850 once the ledgers have left view 0, as most had after that run's 670 early leader changes.
It is now about 750, of which direct prevotes are 115.

## After a fault

The steady state hid the larger defect. Every operator reacted to one ledger's trouble at once, so its participants, mostly one-core machines, got 700 packets a second for each kind of message.

| change | before | after |
| --- | --- | --- |
| A watch of a stalled ledger asks one participant per tick. The hint or the announcement brings the certificate to compare with | 6 requests per operator and tick, throughout the stall | 1; all 6 only before the verdict and after a deferred debit |
| Repeats of a stall notice are spread over the block, and end when the chain shows the freeze | 700 in one event, per participant and block | 70 per tick |
| Operators relay an announcement to the participants in different orders | 700 to one participant in a tick | 117 |
| A reset repeats only the channel notices that went to that peer | Each dial to a dead member repeated those to its whole quorum | One |
| An operator that leads again repeats its announcement only to a peer that was reset or relays an older view, and every 30 blocks | 70 a second, for the rest of the epoch | 2.3 |
| One idle frame per pair, from one timer | 35 frames and 70 timers a second | At most 20, and 1 |

The first four rows together, simulated with 700 operators at 1,500 transfers/s, in the 20 s after 50 draws of a node to kill. One seed, with a local patch of `ScaleRun`:

| | `16d4a8f2` | `779a137e` |
| --- | --- | --- |
| A typical node's packets a second, with ACKs | 602 | 384 |
| Of which requests for certificates, and certificates | 233 | 34 |
| Of which stall notices | 14 | under 3 |
| Hints and requests that a node received in its worst second: median, 90%, most | 114; 1,201; 2,398 | 42; 244; 1,431 |
| Seconds of a node with over 500 of them | 1,642 | 32 |

No change touches the commit path or a failover timer. A source still defers debits at the same tick. If the participant in turn is dead, it resumes them up to a few ticks later, or one tick after it has deferred one.
Idle frames still come at most 20 s apart, so a dead host is noticed as soon as before.

A first version let a notice's certificate only raise the height to pass. A leader that sent each new certificate that way could then make its serving ledger look stalled, so a newer one now ends the watch first.

## What failed

`tiny-updates`, two settings side by side on 6 cores each, one run per setting. The optimizing compiler took twice its usual time in all four, so compare only these rows. `175d8d51` is the patch, which the next commit reverts.

| setting | core thread, µs per transfer | store's writer | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Default | 3,260 | 345 | 223 | 273 |
| All ledgers propose at multiples of 40 ms, to share packets and syncs | 3,104 | 301 | 218 | 280 |
| The same at 76 ms, just above a commit's latency, so that a credit should catch the next multiple | 2,721 | 216 | 258 | 359 |
| At least 2 ms between wake-ups | 3,324 | 324 | 266 | 349 |

The gain at 76 ms is that of fewer updates, at the same price as [a longer interval](tiny-updates.md). In a profile without the compilers, `send`, `writev`, `recv` and `epoll` take 8.5% together, and signature checks 21%.
So without a tunnel no saving of packets can close that case's gap of 20%.

**No direct prevotes while another member reports over 70% load** (`95035747`, reverted). Only all together are of use, and the run's one-core machines were above that load in 5 and 14% of their seconds, so about 20 and 45% were useless.
But a report is up to 2 s old, and then costs a trip; we measured neither effect. `SaturatedQuorumTest` failed with it. That test's scenario froze for 2 of the seeds 1 to 12 with the rule, and for 2 without it: 1 and 6, against 5 and 6.

Only reasoned:

| option | saves | why not |
| --- | --- | --- |
| Echoes and direct prevotes over UDP | Their 140 ACKs: 4% of a core behind this tunnel, far less without one | A second authenticated transport for a message on which safety rests, with a fallback for firewalls |
| The leader relays the echoes, with MACs | About 110 packets | A further trip in both commits |
| A longer delay of ACKs | Up to half of the ACKs | Linux bounds it by about the round trip, and a small ledger's updates are 80 ms apart |
| `TCP_QUICKACK` off at each write | About 25 ACKs | A system call per packet, and it cannot be measured without a delay in the kernel |
| No idle frames to operators outside a node's quorums | Up to 40 packets | Any operator is a payment's destination, and a path that a middlebox has forgotten costs seconds |

## What stands in the way

An update of 5 members takes about 30 packets, and holds one or two entries. Only fewer updates reduce that, and [they cost latency](linger.md).

## Independent check

**A watch compared only heights.** After a declared base below a certificate that an operator had seen, it deferred every debit to that ledger until the ledger passed the voided height.
The defect is older, but notices now spread the last certificate to all operators. The watch compares epochs first; `StallAfterLostCommitsTest` failed before that.

By reading only: a participant's hint with an old certificate suppresses the first requests, so the next honest answer ends the watch. That hides a stall once, until the honest participants' own notices raise the position.
A peer with an old view relays it to the operator, which corrects it within a block, and otherwise within 30.
