# Where the time goes

The main job at full size is `workloads/national.json`. [docs/lab.md](../docs/lab.md#where-the-time-goes) has the commands that print these tables.

## Questions that needed many machines

1. On 40: at which rate do the leaders of ledgers 0 and 5 saturate on 8 cores, and in which thread? Does an overload end before the faults begin?
2. On 700: what are the latency and the waits, and what do the machines do meanwhile? One machine cannot show the fan-in of 700 channels, the full mesh, or the slowest of many machines.
3. On 10, just before that: do its build and the floor run on one-core machines?
4. On 16: do four operators that are pinned to one core each of a shared machine, with one tunnel and one disk, have the CPU use, syncs and latency of four one-core machines?
5. On 251 such machines, whose links are permanent: does the network of all 700 operators meet the target for all transfers, and do the faults still cascade? The run below had 487 operators and failed links.

## The run

One run of `2429e507`, 40 ms apart. **It is smaller than the target, and its network was faulty.**

- No more than 500 machines were available. So it has **487 operators** (379 of one core, 60 of 2, 16 of 4 and 32 of 8), all 15 million wallets, and 35 vanishing operators in place of 50.
- One of 12 load shards could not reach every ledger in time and sent nothing. The rates were **27,500 and 55,000/s**.
- 34 operators' machines and two further shards lost some of their links, for seconds or minutes, by the hosting service's report. **Connected** figures omit the transfers of those 34 ledgers and two shards, a quarter of all.
  They come from the traces of one completed transfer in 300. Those machines still held seats on other ledgers.
- The peak was bounded at 15,000 open operations per shard, and the next phase was 15 s longer, so that no backlog could reach the faults. A last phase of 25 s kills and restarts six nodes.
- 48 s after the traffic we killed five nodes that wallets could not reach, to end the drain.
- The machines are virtual, differ in speed, and tunnel their traffic on their own cores.

**The check found 283 violations of P2**, all on [one ledger that wallets could not reach](#why-the-last-were-last), and none of another promise. Of 10.2 million transfers, 8,228 expired, and the bound refused 118,064.

## The time and the limit

| measure | required | all transfers | connected | limit |
| --- | --- | --- | --- | --- |
| p50 at 27,500/s | | 338 ms | 324 ms; 281 two minutes later | 166 to 186 ms; the floor has 211 |
| p99 at 27,500/s | 500 ms: **missed** | 128 s | 783 ms; 725 and 568 in later phases | the same; the floor has 247 |
| The worst ledger's p99 | 1 s: **missed** | unbounded | 643 ms on ledger 0, 736 on ledger 5; too few samples for the others | |
| p50 at 55,000/s | | 450 ms | 417 ms | |
| p99 at 55,000/s | 1 s: **missed** | unbounded; 50,379/s completed | 2.7 s | |
| Wait after ledger 5's operator is killed | 5 s: met, in the sample | hidden by the unreachable ledgers | 0.72 s on that ledger, 1.4 s on any | about 0.3 s: a view change and a transfer |
| Wait after a dead minority | 30 s: **missed** | 233 s | 225 s; 5% of the phase's transfers waited over 30 s | one block, 10 s |
| Wait after fraud | 30 s: not shown | hidden by the other faults | That ledger's p90 reached 14 s. It was frozen for 10 s; the report's outage is 3.1 blocks from the fault | one block, 10 s |
| Expired | none: **missed** | 8,228, from the first 145 s | not traced | |

The limit is eight trips of 20 ms with direct prevotes or nine without, four syncs of 1.3 ms in sequence, and 1 ms of cryptography. The [floor](../benchmarks/floor/CommitFloor.java) adds an update interval of 22 ms.
It ran on 8 such machines at 50 transfers/s each, because it needs every link and so could not run on the 487. The median is within twice the limit, and the p99 is at three to four times.

## Phases of a transfer

Connected transfers, in ms: 3,824 samples at 27,500/s and 5,630 at 55,000/s. The typical and slow columns are means over p45 to p55 and p98.5 to p99.5. The quantiles are each step's own, as debit / credit where both have it.

| step | typical | slow | 50% | 90% | last | typical at 55,000/s | slow at 55,000/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Signing, and the SDK's window | 1 | 1 | 1 | 1 | 81 | 2 | 1,125 |
| SDK's batching, trip to the source | 47 | 53 | 41 | 73 | 7,958 | 53 | 176 |
| Leaders: check, queue, pacer, execution | 54 | 151 | 24 / 21 | 62 / 65 | 1,083 / 475 | 74 | 1,028 |
| Leaders' syncs | 7 | 29 | 2 / 3 | 5 / 11 | 159 / 173 | 11 | 15 |
| Trips to the last member | 48 | 90 | 22 / 23 | 32 / 34 | 302 / 299 | 59 | 80 |
| Its waits for echoes | 58 | 83 | 25 / 25 | 46 / 42 | 2,145 / 280 | 68 | 143 |
| Its work, and the locked path | 5 | 138 | 0 / 0 | 10 / 6 | 725 / 2,739 | 22 | 414 |
| Its syncs | 11 | 59 | 3 / 2 | 21 / 13 | 373 / 223 | 24 | 23 |
| Trips to the leaders | 47 | 96 | 21 / 25 | 32 / 36 | 238 / 238 | 53 | 60 |
| Trip to the destination | 25 | 51 | 24 | 35 | 183 | 28 | 34 |
| Certificates, trip to the client, verification | 28 | 46 | 24 | 36 | 162 | 34 | 38 |
| Total | 331 | 796 | 331 | 491 | 2,771 | 426 | 3,134 |

The last step's quantiles are the trip's. A typical transfer waits about 175 ms for the network, 54 for the leaders' pacers and queues, 27 for the SDK's batching, 55 for busy threads and the slowest member, and 18 for disks.
On 40 machines the SDK's batching took 4 ms; the difference is untraced.

## Phases of the run

| in seconds | of | 50% | 90% | last | why the last |
| --- | --- | --- | --- | --- | --- |
| Genesis written, from the first command | 487 nodes | 9 | 11 | 28 | More work: 2.4 million wallets, on a third of its cores |
| Genesis loaded, listening | 487 | 15 | 20 | 38 | The same node |
| First block; the chain waits for every node | 487 | 41 | 41 | 45 | Waiting for that node |
| Ready | 487 | 62 | 64 | 169 | One core, 85% busy with 14% steal. About 670 leaders changed in the first minute |
| Every ledger has answered | 11 shards | 94 | 102 | 113 | Not traced; each also derives 15 million keys |
| Ledger 5's operator is killed: new leader | 1 ledger | | | 0.1 | |
| It listens again; it leads again, after its restart | 1 node | | | 4; 26 | It compiles for 18 s |
| 35 vanish: new leader | 35 ledgers | 0.2 | 0.4 | over 58 | Not traced |
| Frozen | 16 ledgers with a dead minority and no failed links | 7 | 9 | 19 | |
| Rolled back to the base | 14 of those; two logged no rollback | 28 | 28 | 38 | Waiting for blocks |
| Handovers on the chain | 122 | 98 | 118 | 168 | Waiting: 8 blocks of timers, and a mempool of 440 to 660 |
| Six restart: listening; compiled | 6 nodes | 14; 47 | 20; 71 | 20; 71 | Not traced; five have one core |
| Final check | 11 shards | 302 | 311 | 316 | More work: each reads ledger 5's busy histories |

## What the machines did

Percent of the cores, from the threads' CPU times. Sending is the server's system time and the tunnel; disk is the store's and the kernel's storage threads.

| machines | computing | sending | disk | lab, other | steal | waiting | at 55,000/s: computing, sending, waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 core, the idlest 90% | 19 | **37** | 4 | 3 | 5 | 33 | 21, 41, 24 |
| 1 core, the other 10% | 23 | 44 | 3 | 3 | 19 | 7 | 25, 45, 4 |
| 2 cores, the idlest 90% | 12 | 24 | 2 | 1 | 3 | 57 | 14, 28, 52 |
| 4 cores, the idlest 90% | 10 | 16 | 1 | 1 | 6 | 66 | 10, 18, 64 |
| 8 cores, the idlest 90% | 10 | 12 | 1 | 1 | 4 | 73 | 13, 15, 66 |
| Ledger 0's leader | 24 | 16 | 1 | 0 | 1 | 58 | 36, 19, 42 |
| Ledger 5's leader | 24 | 18 | 2 | 1 | 20 | 36 | 31, 20, 45 |
| The chain, 8 cores | 3 | 15 | 0 | 0 | 6 | 76 | 2, 14, 82 |

At most 2 points of the waiting are for the disk; the rest is for messages, as the steps above show. The servers' own processes took 162 cores, 6.1 ms per transfer, and 3.7 ms at the peak.
The two busy leaders' core threads were 49 and 47% busy, and 64 and 56% at the peak. Ledger 0's JVM was paused for 2% of the time, and for **20%** at the peak, in pauses below 150 ms.
A one-core machine sends 5,700 TCP segments a second, the tunnel's own included, and 2,400 without any traffic.

## Why the last were last

| who | cause | evidence |
| --- | --- | --- |
| The slowest 1% of all | **A fault that nothing repairs.** Wallets could not reach the leaders of ledgers 10, 15, 28 and 33, but their members could | That caused no leader change. Requests went through the members in about 3 s. From the peak on, the medians of ledgers 15 and 28 were 218 and 193 s, and fell only as the links returned. Ledger 10's requests waited at a member until we killed its leader |
| The slowest 1% of the connected | A slower machine | For 15 or more of 39, the longest step was at operator 7, which has seats on three large ledgers and lost 62% of its cores to steal |
| The same at the peak | More work on small machines | For 26 or more of 57, it was the queue of ledger 13, which completed 680 transfers/s with members of one and two cores, one of them with failed links. Ledger 0's queue had 6 |
| After 35 vanish | **A cascade** | 23 ledgers lost a minority, but 59 froze, 79 times in all. 162 ledgers had lost a member and needed the locked path. One-core machines went from 5,800 to 7,700 segments a second, and a tenth of all machines had no idle time. Of the other 36 frozen ledgers, 15 had a participant with failed links |

### The 283 violations

**They are transfers that ended late as timed from their submission. None was lost or stayed open.**

- Two shards reported 105 and 178, and each lists only its first 20. All 40 came from ledger 33, and ended 4 to 17 blocks after their submission, by the client's clock. One was a rejected overdraft, and one stayed within the ledger.
- None of the 40 also failed the check from debit to credit, which uses the entries' heights and exempts no ledger. That check found nothing in the other nine shards. The 243 unlisted violations were not recorded, so neither their ledger nor their kind is proven.
- No transfer was unresolved, a missing credit would also have violated P5, and ledger 33 ended with nothing pending.
- **The count understates the miss.** The check does not time from the submission on a ledger that answered `OVERLOADED`, unless a planned fault affected it. Operator 33 was among the 35 killed at 218 s, so its ledger was timed, from the start of the run.
  Ledgers 10, 15 and 28 were slower. That they were exempt follows from the code; the report does not list the exempt ledgers.

Such a leader [now yields](unreachable-leader.md). The cascade has [its own entry](cascade.md).

### Unanimity timeouts

The two phases before the faults had 844 in 105 s. Each is counted under the first condition that held on a named member within half a second.

| condition | timeouts | share of all machines' seconds, by phase |
| --- | --- | --- |
| A JVM pause of 100 ms | 32 | 0.0 and 0.3% |
| Steal of a fifth of a core | 292 | 11 and 12% |
| A sync of 100 ms | 296 | 0.1 and 0.6% |
| A long event, or no idle time | 98 | 5 and 14% |
| Only a retransmission | 126 | 84 and 72%, so it explains nothing |

At 27,500/s, 164 members were named, and the first eight had 235 mentions in 506 timeouts. Seven of those have one core, 5 to 18% steal, and mean syncs of 3 to 11 ms against 2.2; six had failed links. The eighth is operator 7.
A sync's time includes its thread's wait for a core, so slow syncs need not be the disk's.

### The median when nodes restart

It rose at the kill, and not at the restart. When six nodes were killed, it went from 426 to 655 ms for two seconds, with 15 leader changes, and the median machine went from 76 to 88% busy.
In the 13 s after their restart, it stayed between 377 and 475 ms. The run ended before they had compiled. While ledger 5's operator restarted, the median stayed between 279 and 344 ms.
We had suspected the lab's own work at each fault, which was at most 3% of a core.

## What to do next

1. Measure the [yield of an unreachable leader](unreachable-leader.md) on real machines.
2. Send fewer packets on small machines, above all on the locked path. They spend twice as much on sending as on computing.
3. Stop a ledger that is merely slow from freezing, and shorten the 8 blocks for which a dead member keeps it on the locked path.
4. Find the SDK's 23 ms, size the young generation by the load, and lower the rate at which a ledger needs larger members.

The busy leaders' CPU is not among these: our guess that they would be the limit was wrong in both runs.

For the next run: start a shard only after a test of its links, and replace the machines that fail it.

## Before that: the two busy ledgers on 40 machines

One run of `03c7b432`, 40 ms apart: 16 machines of 8 cores, 4 of 4, 16 of 2 and 4 of 1, and 6 load shards of 8. Half of the rate with twice the
`outflow` and `inflow` fractions gives ledgers 0 and 5 their national load, and 9 million wallets their national size. Rates below are the national equivalents.
All 3.5 million transfers passed the promise check. The machines are virtual, differ in speed, and tunnel their traffic on their own cores.

| rate | p50 ms | p99 ms | ledgers' p99: 50%, 90%, last | limit |
| --- | --- | --- | --- | --- |
| 30,000/s | 271 | 480 | 492, 590, 950 | 185 ms: nine trips of 20 ms and four syncs of 1.2 ms |
| 45,000/s | 304 | 551 | 557, 688, 721 | |
| 60,000/s | 409 | 17,203 | 4,719, 8,389, 19,923 | |

| step at 30,000/s, both ledgers added, mean ms | typical transfer | slowest 1% |
| --- | --- | --- |
| seven trips, with the waits for a flush and for the receiver's thread | 164 | 219 |
| two waits for echoes, of one trip each | 56 | 58 |
| the leaders' checks, pacer and execution | 31 | 85 |
| the leaders' syncs | 4 | 9 |
| the last members' syncs | 15 | 34 |
| the locked path | 0 | 92 |
| certificates, generator, verification | 2 | 2 |
| total | 272 | 499 |

| percent of the cores at 30,000/s | computing | sending | disk | lab and other | steal | waiting |
| --- | --- | --- | --- | --- | --- | --- |
| 1 core | 31 | 26 | 5 | 5 | 1 | 32 |
| 8 cores, the idlest 90% | 12 | 7 | 2 | 2 | 3 | 75 |
| ledger 0's leader | 22 | 12 | 2 | 3 | 1 | 61 |
| ledger 5's leader | 15 | 9 | 2 | 2 | 1 | 71 |

**No leader saturated.** For the first 15 s at 60,000/s the p50 was about 400 ms, and the core threads of ledgers 0 and 5 were 69 and 58% busy.

**Ledger 0 collapsed with idle cores, twice.**

| cause | debits/s offered | committed | updates/s | leader's core thread | effect |
| --- | --- | --- | --- | --- | --- |
| None | 15,000 | 15,000 | 27 to 48 | 69% | |
| Two members lose 21 and 39% of their cores to steal | 15,000 | down to 2,400 | 31 to 38 | 55% | The backlog lasted 28 s after the phase |
| One member is killed, and two still have steal | 7,500 | 2,100 to 5,600 | 9 to 11 | 39% | p50 7.8 s, and waits of 36 s |

The requests waited in the leader's queue, and after its refusals in the SDK's window. By reading, `CommitWindow` takes a slow member's delay and the locked path's further trips for queueing, and shrinks. That was changed before the run above, in which neither busy ledger collapsed.
The dead member was accused after 29 s, and the first handovers reached the chain after 77 s.

Of 115 unanimity timeouts at 30,000 and 60,000/s, 58 coincided with a member's steal, 33 with its slow sync, and none with a pause of its JVM.

The final check took 173 s, because every shard reads the busy recipients' whole histories.
