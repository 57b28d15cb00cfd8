# The national runs of release 0.4 and before

[where-the-time-goes.md](where-the-time-goes.md) has the questions that they answered, and the newest run. Other entries' "national run" is one of these, unless they say otherwise.

## The run

One run of `5f916628`, 40 ms apart, with the workload's 700 operators, 15 million wallets, phases and faults. No bound refused a transfer, and every figure covers all transfers unless it says otherwise.

- 576 operators had one core, 60 two, 24 four and 40 eight. The workload file has 16 and 48 of the last two sizes. The chain had 4 cores, and each of 12 load shards 8.
- Operators of one and two cores shared four-core machines, each pinned to its own cores with 4 GiB per core. They shared a disk and the tunnel that carries the machine's traffic.
- Traffic within a machine has no delay. No quorum of the genesis shared one, and about 6 of the 273 later seats did. An estimated 0.02% of the transfers ran between two ledgers of one machine.
- Every link answered two tests before the traffic, and none was reported missing later. No machine was replaced.
- **The hosts withheld 12 to 15% of all cores**, about twice as much as in the run before. At 30,000/s, 157 operators lost over 20% to steal, and the worst 63%. We did not select machines by it.

All 9.9 million transfers ended: 9,827,023 completed and 99,153 were rejected, as 1% are overdrafts. None expired, and all 500 offline wallets recovered.

**The check found 81 violations of P2**, and none of another promise. They were transfers from ledger 1 to ledger 5 at the peak. All ended, and the 20 that the report details had completed four blocks after their submission.
**Another 76,087 from ledger 0 to ledger 5 were as late.** They are exempt, because ledger 0 had answered `OVERLOADED`. 40 other ledgers were exempt, and had no late transfer. [All 76,168 have one cause](#the-late-transfers).

## The time and the limit

| measure | required | measured | limit |
| --- | --- | --- | --- |
| p50 at 30,000/s | | 340 ms | 166 to 186 ms; the floor has 211 |
| p99 at 30,000/s | 500 ms: **missed** | 805 ms; p99.9 1.3 s | the same; the floor has 247 |
| The worst ledger's p99 | 1 s: **missed** | 2.4 s, of 441 transfers. 63 ledgers were above 1 s; ledger 0 had 885 ms, and ledger 5 had 852 | |
| p50 at 60,000/s | | 645 ms | |
| p99 at 60,000/s | 1 s: **missed** | 39 s; 51,819/s completed. Without ledgers 0 and 5, 936 ms | |
| Wait after ledger 5's operator is killed | 5 s: met | 2.1 s in the next 5 s; 3.8 s around its restart | about 0.3 s: a view change and a transfer |
| Wait after a dead minority | 30 s: **missed** | 38 s; over 30 s on 17 of the 35 frozen ledgers | one block, 10 s |
| Wait after fraud | 30 s: met | 23.7 s. The report's outage is 3.3 blocks, counted from a first fork 12 s before the freeze | one block, 10 s |
| Expired | none: met | 0 | |

The limit is eight trips of 20 ms with direct prevotes or nine without, four syncs of 1.3 ms in sequence, and 1 ms of cryptography. The [floor](../benchmarks/floor/CommitFloor.java) adds an update interval of 22 ms.
Its figures are from the earlier run's day, on 8 machines at 50 transfers/s each. The median is at about twice the limit, and the p99 at over four times.
The one-machine rows of the target are in [capacity-benchmarks.md](capacity-benchmarks.md).

| phase | offered/s | completed/s | p50 ms | p99 ms | longest, s | ledgers' p99 in s: 50%, 90%, last |
| --- | --- | --- | --- | --- | --- | --- |
| Warm-up, 40 s | 12,000 | 11,753 | 303 | 714 | 2.2 | |
| 60 s | 30,000 | 29,558 | 340 | 805 | 4.5 | 0.75, 0.98, 2.4 |
| The peak, 45 s | 60,000 | 51,819 | 645 | 39,354 | 47 | 8.1, 10, 42 |
| Its backlog drains, 25 s | 30,000 | 43,440 | 356 | 17,760 | 22 | 16, 19, 21 |
| One operator is killed, 30 s | 30,000 | 29,533 | 326 | 1,043 | 3.8 | 0.98, 1.7, 2.9 |
| 50 vanish, 60 s | 30,000 | 29,691 | 412 | 9,822 | 38 | 1.5, 3.3, 38 |
| Fraud, 50 s | 30,000 | 27,893 | 429 | 17,695 | 24 | 18, 18, 22 |

Every ledger pays ledger 5 and is paid by ledger 0, so their backlogs show in every ledger's p99. Quantiles of single ledgers and seconds are up to 7% too high.

## Phases of a transfer

One completed transfer in 300, in ms: 5,536 at 30,000/s and 8,275 at 60,000/s. The typical and slow columns are means over p45 to p55 and p98.5 to p99.5. The quantiles are each step's own, as debit / credit where both have it.

| step | typical | slow | 50% | 90% | last | typical at 60,000/s | slow at 60,000/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Signing, and the SDK's window | 1 | 19 | 1 | 2 | 245 | 23 | 38,149 |
| SDK's batching, trip to the source | 28 | 89 | 25 | 45 | 815 | 68 | 149 |
| Leaders: check, queue, pacer, execution | 60 | 117 | 31 / 21 | 70 / 46 | 318 / 293 | 183 | 543 |
| Leaders' syncs | 8 | 23 | 2 / 2 | 11 / 8 | 175 / 183 | 26 | 18 |
| Trips to the last member | 56 | 89 | 24 / 25 | 40 / 43 | 325 / 316 | 77 | 87 |
| Its waits for echoes | 62 | 73 | 25 / 28 | 49 / 53 | 456 / 693 | 67 | 66 |
| Its work, and the locked path | 4 | 90 | 0 / 0 | 13 / 1 | 1,048 / 650 | 38 | 113 |
| Its syncs | 23 | 55 | 5 / 8 | 27 / 39 | 230 / 278 | 28 | 30 |
| Trips to the leaders | 51 | 63 | 22 / 28 | 36 / 40 | 144 / 216 | 62 | 69 |
| Trip to the destination | 27 | 35 | 25 | 36 | 173 | 36 | 43 |
| Certificates, trip to the client, verification | 27 | 154 | 23 | 38 | 523 | 127 | 40 |
| Total | 346 | 808 | 346 | 502 | 1,624 | 734 | 39,306 |

The last step's quantiles are the trip's. A typical transfer waits about 175 ms for the network, 60 for the leaders' pacers and queues, 75 for busy or withheld cores and the slowest member, and 31 for syncs.
The SDK's batching and its trip [fell](client-cost.md) from 47 to 28 ms, and the members' steps rose by about as much. A sync's time includes its thread's wait for a core.

## Phases of the run

| in seconds | of | 50% | 90% | last | why the last |
| --- | --- | --- | --- | --- | --- |
| Genesis written, from the first command | 700 nodes | 5 | 7 | 23 | More work: 2.2 million wallets, on a third of its cores |
| Genesis loaded, listening | 700 | 9 | 13 | 30 | The same node |
| First block; the chain waits for every node | 700 | 34 | 34 | 34 | Waiting for that node |
| Ready | 700 | 45 | 49 | 52 | One core, 90% busy with 9% steal. 143 ledgers changed leaders before the traffic, 314 times in all |
| Every ledger has answered | 12 shards | 87 | 98 | 104 | They were started last, and each derives 15 million keys |
| Ledger 5's operator is killed: new leader | 1 ledger | | | 0.2 | |
| It listens again; it has compiled, after its restart | 1 node | | | 4; 25 | |
| 50 vanish: new leader | 50 ledgers | 0.2 | 0.5 | 0.7 | |
| Frozen | 35 ledgers | 7.3 | 7.9 | 8.0 | |
| Rolled back to the base | 34 of those | 22 | 22 | 22 | Waiting for two blocks |
| Serving again | 35 | 25 | 27 | 38 | A newcomer's snapshot was the genesis: see below |
| Their longest waits | 35 | 30 | 36 | 38 | |
| Handovers on the chain | 208 | 103 | 113 | 143 | Waiting: timers, and a mempool of 650 to 990. A ledger with one dead member serves meanwhile |
| Drained, after the last phase | 12 shards | 16 | 17 | 19 | Ledger 0's second backlog |
| [Final check](final-check.md) ended, after the last phase | 12 shards | 140 | 162 | 165 | The longest check took 144 s, against 316 before |

## What the machines did

Percent of the cores, from the threads' CPU times. Sending is the server's system time and the tunnel; disk is the store's and the kernel's storage threads. Operators of one machine get equal shares of its tunnel and kernel.

| operators | computing | sending | disk | lab, other | steal | waiting | at 60,000/s: computing, sending, steal, waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 core, the idlest 90% | 15 | 19 | 3 | 3 | 11 | 49 | 19, 22, 9, 43 |
| 1 core, the other 10% | 17 | 19 | 4 | 3 | **42** | 16 | 19, 21, 43, 11 |
| 2 cores, the idlest 90% | 11 | 16 | 2 | 2 | 10 | 59 | 15, 21, 10, 51 |
| 4 cores, the idlest 90% | 9 | 12 | 1 | 1 | 6 | 71 | 11, 17, 6, 64 |
| 8 cores, the idlest 90% | 9 | 11 | 1 | 0 | 12 | 67 | 11, 15, 12, 61 |
| 8 cores, the other 10% | 10 | 14 | 1 | 1 | **42** | 33 | 17, 18, 33, 30 |
| Ledger 0's leader | 25 | 18 | 1 | 0 | 13 | 43 | 32, 20, 11, 34 |
| Ledger 5's leader | 25 | 17 | 1 | 0 | 11 | 45 | 20, 17, 20, 41 |
| The chain, 4 cores | 4 | 17 | 0 | 1 | 6 | 72 | 7, 33, 5, 55 |
| Load shards | 21 | 20 | 0 | 0 | 17 | 41 | 39, 29, 10, 22 |

At most 3 points of the waiting are for the disk; the rest is for messages. The servers' own processes took 190 cores, 6.4 ms per transfer, and 4.6 ms at the peak. The generator was 23 ms late at p99, and 100 ms at the peak.

- **The busiest tenth differs from the rest by its steal**, and hardly by its work.
- A one-core operator sends 178 packets a second without traffic, 772 at 30,000/s and 985 at the peak. Its sending fell from 37 to 19%, but it now shares a tunnel with half as many peers, so that is not all [our gain](packets.md).
- Ledger 0's JVM was paused for 1.5% of the peak, against [20% before](heap-sizes.md). Its core thread reported a load of 72 to 97% there, and ledger 5's of 41 to 72%.
- Ledger 13 now has [members of two or more cores](capacity-classes.md#what-a-core-carries). At the peak it completed 785/s with a median of 442 ms, against 2.9 s before.

## Why the last were last

| who | cause | evidence |
| --- | --- | --- |
| The slowest 1% at 30,000/s | Slower machines, among servers and shards | Members 31 and 32 of ledger 5 lost 38 and 45% to steal, and two shards 43%. No step has more than a third of the slow transfers' excess. Of 473 unanimity timeouts, 425 came with steal at a named member, which held in 30% of all machines' seconds |
| The slowest 1% at the peak | **A slow member of ledger 5, and [the pauses that follow](#the-late-transfers)** | It completed 18,168/s of 24,478, with its leader's cores 41% idle. Member 31 lost 42 to 57% throughout, and the leader proposed 4 to 20 updates a second, against 24 to 29 before. Once no member lost over 34%, it proposed 22 to 40, and completed 23,601/s over the next phase |
| Among those, the waits of 47 s | The backlog falls on the largest source | Ledger 5 paused its sources, which then refused transfers to it as `DESTINATION_UNAVAILABLE`. The slow ones waited 38 s in the SDK's window, while ledger 5's median was 3.3 s |
| After 50 vanish | Blocks, then a replay | A freeze needs 7 s to begin and 15 s to end. On the three slowest ledgers a newcomer's snapshot had height 2 or 3, where ledger 51 was at 2,954; the other 32 had later ones, and served within 27 s. The further 5 s of the median ledger's longest wait are untraced |
| In the last 15 s | A slower leader | Ledger 0's leader lost 36 to 53% to steal, and a member 48 to 53%. Its updates fell from 18 to 4 to 8 a second, and transfers waited up to 19 s at the base rate. It did not yield |

The links between steal and these backlogs are coincidences in time within one run; we did not vary the steal.
The 143 sampled transfers at 30,000/s that touched no machine with 20% steal had a median of 236 ms, and the slowest took 633. That leaves out both busy ledgers, so it does not show that a quiet host would meet the target.

**The cascade is gone.** 236 ledgers lost a member. Only those froze that [must](../docs/protocol-commit.md): 27 with a full minority dead, and 8 with two of seven. None froze twice. The one-core operators' idle time fell only from 49 to 40%.

At 152 s, ledger 0's lead moved twice for slowness, and it stayed with a member until 266 s.

## The late transfers

This is [an open bug](bugs/slow-member-pauses-sources.md), which the simulator reproduces.

**They waited undebited.** The check also times every transfer from its debit, without an exemption, and named none of ledger 0. The 20 detailed violations are from the submission, and the other 61 have no details.
Of 1,111 traced transfers between ledger 5 and ledgers 0 or 1 at the peak, 354 took over 30 s. None of those took over 2.1 s from its debit, and no other over 4.4 s.

**Ledger 0's exemption does not explain its transfers.** A paused source answers `DESTINATION_UNAVAILABLE`, which exempts nothing. The load check exempts all transfers of a ledger that answered `OVERLOADED` to any call of the run.
Every shard got that answer from ledger 0, and none from ledger 1. The records do not say when, or to which call. [The promise](../docs/promises.md#checks) restarts the deadline only of a refused transfer, so up to 76,168 missed it.

**Pacing by the slowest member (`77e212ca`) is not the likely limit.** It does not delay a queue of 1,024 entries, and 88% of the traced transfers were in updates of about that size or more. Without it, the simulator's longest wait falls only from 44 to 41 s.
The commits did wait for member 31, whose prevote was the last in 72% of the traced updates, after a median of 157 ms. The leader requested about 15 locks in 476 updates, because the timeout follows the latency.
It also sent 33,000 pauses at the peak, and none in the 10 s before. The credits then came in bursts of up to about 48,000 per update, against about 450 before, and 20 of 44 s passed in gaps of over 300 ms between proposals.
The records do not separate the pauses' cost from the member's; in the simulator, the pauses cost more.

## What stands in the way

| target | obstacle | measurement | what might remove it |
| --- | --- | --- | --- |
| p99 of 500 ms | A transfer waits for the last of about 12 machines, and 22% of them lost over a fifth of their time | Of 700 quorums, 551 had such a machine. Even the 13 without 10% steal had a median p99 of 688 ms, presumably through the other ledger of each transfer and the shards | A commit that needs no unanimity and costs no more trips; an earlier switch to the locked path |
| 60,000/s | Commits wait for the slowest member, and the pauses of the sources then leave the leader idle | Ledger 5 above | Shorter pauses; leaving a persistently slow member behind |
| P2 under overload | A paused ledger's backlog falls on its largest sources | 76,168 late transfers, all from the two largest sources to ledger 5 | Shorter pauses, in proportion to each source's share |
| 30 s after a dead minority | The freeze takes 22 s of it | 25 s for the median ledger, and 38 s with a replay from the genesis | A fresh snapshot for a newcomer; tracing the last 5 s |

Shorter pauses were tried [in the simulator](bugs/slow-member-pauses-sources.md). None of the others was built or tried.

## Before that: 487 operators

One run of `2429e507`, with one machine per operator, because no more than 500 were available. One shard missed the start, so the rates were 27,500 and 55,000/s. 34 operators and two shards lost links for seconds or minutes.

| measure | all transfers | without the machines that lost links |
| --- | --- | --- |
| p50; p99 at 27,500/s | 338 ms; 128 s | 324; 783 ms |
| At 55,000/s | 450 ms; unbounded | 417 ms; 2.7 s |
| Wait after 35 operators vanish | 233 s | 225 s |
| Expired | 8,228 | |

| lesson | evidence | followed up in |
| --- | --- | --- |
| One leader that wallets cannot reach decides the whole tail | Four such leaders kept their lead, and two of their ledgers had medians of about 200 s | [unreachable-leader.md](unreachable-leader.md) |
| A mass failure cascaded | 23 ledgers lost a minority, but 59 froze, 79 times in all. 162 needed the locked path, and a tenth of the machines had no idle time | [cascade.md](cascade.md) |
| Small machines spent twice as much on sending as on computing | 37 and 19% of one core; 5,700 TCP segments a second, the tunnel's included | [packets.md](packets.md) |
| The SDK's batching took 27 ms | 4 ms on 40 machines | [client-cost.md](client-cost.md) |
| Ledger 0's JVM was paused for 20% of the peak | Its core thread was 64% busy | [heap-sizes.md](heap-sizes.md) |
| One core is too little for 680 transfers/s beside a faulty member | Ledger 13's median was 2.9 s | [capacity-classes.md](capacity-classes.md#what-a-core-carries) |
| A cold start changed about 670 leaders | A restarted one-core node compiled for 47 s | [cold-start.md](cold-start.md) |
| The median rises when nodes are killed, and not when they restart | From 426 to 655 ms for two seconds, with 15 leader changes. We had wrongly suspected the lab's own work | |

### The 283 violations

That run's check found 283 transfers that ended late as timed from their submission, and none that was lost or stayed open. The 40 that it listed came from ledger 33, whose leader wallets could not reach.
Three slower ledgers were exempt as overloaded, and the report did not say so. It now counts all violations by ledger, and lists the exemptions.

## Before that: the two busy ledgers on 40 machines

One run of `03c7b432`, in which half of the rate with twice the `outflow` and `inflow` fractions gave ledgers 0 and 5 their national load. The p50 and p99 were 271 and 480 ms at the equivalent of 30,000/s, 304 and 551 at 45,000/s, and 409 ms and 17 s at 60,000/s.

No leader saturated. **Ledger 0 collapsed with idle cores, twice:** from 15,000 to 2,400 debits/s when two members lost 21 and 39% to steal, and to between 2,100 and 5,600 of 7,500 when another was killed.
`CommitWindow` took a slow member's delay for queueing, and shrank. It has been more tolerant since, but ledger 5's backlog above is of the same kind.
Our guess that the busy leaders' CPU would be the limit was wrong in both earlier runs. In the newest, only ledger 0's leader came near it.
