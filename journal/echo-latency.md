# The echoes' latency, and unanimity timeouts

**Status: [option A is built](#direct-prevotes), so a transfer takes 8 trips.** The other options are only reasoned. [slow-members.md](slow-members.md) continues the last section.

## Cost

A transfer between ledgers has two commits, so it takes 9 one-way trips instead of 7. All figures are for a 40 ms round trip.

| Measurement | Without the echoes' trip | With it |
| --- | --- | --- |
| Simulator, one commit on an idle ledger | 42.2 ms | 62.1 ms |
| The same at 100 transfers/s: median, longest | 53.7, 65.0 ms | 79.3, 96.4 ms |
| [Real processes](tiny-updates.md), a transfer on `0d0bfe35` and `f17e1c7e`: p50, p99 | 183, 207 ms | 234, 271 ms |

The simulator's left column delivers echoes at once. So a transfer pays 40 ms for trips, and another 11 ms at the median or 23 at the tail for pacing: the interval is 55% of the commit latency, which grew by half.
The linger grew likewise. The old interval, 37%, gained 4 ms at p50 and 8 at p99 for 6% more CPU.

## Winning the trips back

A commit cannot return to two trips: [reports would then be ambiguous](echoes-and-witnesses.md#problem). But the trips *between* the two commits can overlap them, and no signing rule need change.

| Option | Gain per transfer | Cost and risk |
| --- | --- | --- |
| **A.** The source's members also send their prevotes to each destination's leader, which assembles the certificate. The source's leader sends it the messages and their proof with the proposal. | One trip; a prototype measured 21 ms | Per destination, 5 more packets: 6% more CPU in that prototype. The destination holds uncertified data, which needs a quota per source. The push remains the fallback. |
| **B.** The destination's members send their prevotes to the client, which assembles the receipt's certificate. | One trip | A connection to every member. It suits gateways only, and changes both SDKs. |
| **C.** The destination proposes and echoes a credit before the source's certificate exists, and prevotes only with it. | Two trips beyond A | Rejected. An update would depend on another ledger's uncommitted one, so a source could stall its destinations. The certificate is also part of the body that is echoed. |
| **D.** The leader sends a header's hash ahead of its sync, so that echoes overlap that sync. | At most one sync per commit | An early hash gained nothing in the prototype. |

A comes first. It needs a review of one point: a certificate would exist that the source's leader has never seen. A dishonest leader can already show one to a destination alone, so the freeze rule covers it,
but the honest leader's recovery and the stall timers have not been tested with it. Send direct prevotes only for updates with few destinations, and not from loaded small machines, where packets are the cost.
A and B together restore 7 trips. Without B, a transfer takes 8.

## Direct prevotes

In the simulator, with trips of 20 ms and syncs of 2 ms, at the same interval:

| Transfers a second | Before: p50, p99, ms | With A | Peer messages |
| --- | --- | --- | --- |
| 2 | 189, 199 | 169, 179 | +2% |
| 15 | 190, 224 | 170, 204 | +7% |
| 100 | 206, 223 | 186, 203 | +7% |

The counts include the idle traffic of 16 ledgers, without heartbeats and beacons. An update of 5 members and one destination has 26 messages instead of 21.
That is a better trade than a shorter interval, which needs about 40% more updates for the same 20 ms. On real processes it was measured only [together with other changes](tiny-updates.md).

It differs from the prototype in three ways:

- **A member sends the messages,** with its prevote, so the source's leader sends nothing more. To the destination it is that member's delivery, which any peer may send, with the same quota and checks.
- **The push stays.** It costs one packet, and is dropped before any check. In return the leader keeps no state about what the destination assembled, and no recovery changed.
- **A busy destination declines.** The national workload's busiest receiver would otherwise get some 35,000 more packets a second (estimated). So transfers to it still take 9 trips.

**The review.** A certificate can exist that no participant of the source has seen. It has every member's synced prevote, so every report and every view's suffix holds its update.
A dishonest member could already assemble one from the prevotes that heartbeats share. `UnseenCertificateTest` credits such a debit, kills the leader and freezes the source. The coalition drops, alters, replays and re-signs the new messages.

A first version took the unknown previous head of a channel for the last message's predecessor. A large first run then looked like a gap, and caused a pull.

### Independent test

Two defects were found by reading, and each has a test in `DirectPrevoteTest` that failed first:

- A run's messages were counted, but its memos had no limit. So a source's member could make a leader hold 8 frames of 32 MiB for each of its seats. Such a run is now ignored.
- An assembled delivery counted as its carrier's. Another member's forged signature then replaced the proof of a valid delivery from that carrier which awaited its check, and both were dropped.
  That cost a pull, and could hit a delivery on which the carrier timed the leader. Assembled deliveries now wait apart.

A debit whose certificate only the destination had seen survived a crash of the leader or of all participants, a resignation, a rollback of the leader, a restored member and a wiped minority, with and without a freeze.
After a declared base, the repair repeated it once.

Of the changed tests, those that drop deliveries are as strict as before. So is the case of `CheckerScenariosTest`, now that its wait again ends after 0.4 blocks instead of 1.

## Unanimity timeouts without faults

The timeout is the average commit latency plus at least 150 ms. Unanimity needs every member, so one member's pause of that length is enough, and each ledger on which it sits logs a timeout.

- 18 runs of format 4 on six one-core nodes had 13 timeouts. All were in the three runs of the round in which the machine's cores waited 378 s for their host; the other 15 runs had none.
- One run on shared cores had 5, within 140 ms, on five ledgers. All named the same member. One also named the member before it, which cannot prevote without its echo.
- [An earlier run on 400 machines](commit-speed.md#row-11) had 224, of which 90 named the two members with the most steal time.

So a count overstates the pauses about fivefold, and the event's `members` includes those that only wait for an echo. A later run on 400 machines had 946 in 90 s.
That would be about 190 pauses, or one per machine in three minutes. Its logs were not available, so this is an estimate, and other causes are not excluded: a member that lacks the newest block also prevotes late.

A timeout is expensive. The update waits 210 ms, and then takes the locked path. For at least a sixteenth of a tick, later ones take 5 trips instead of 3, at twice the interval, with every signature checked.
A shorter timeout would cause more of that on machines that are only slow. The next step is to group a large run's events by member and time, and compare them with that member's steal time, collections and syncs.
