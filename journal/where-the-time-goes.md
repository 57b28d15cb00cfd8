# Where the time goes

The main job at full size is `workloads/national.json`. [docs/lab.md](../docs/lab.md#where-the-time-goes) has the commands that print these tables.
[Earlier runs](earlier-national-runs.md) have their own entry.

## Questions that needed many machines

1. On 40: at which rate do the leaders of ledgers 0 and 5 saturate on 8 cores, and in which thread? Does an overload end before the faults begin?
2. On 700: what are the latency and the waits, and what do the machines do meanwhile? One machine cannot show the fan-in of 700 channels, the full mesh, or the slowest of many machines.
3. On 10, just before that: do its build and the floor run on one-core machines?
4. On 16: do four operators that are pinned to one core each of a shared machine, with one tunnel and one disk, have the CPU use, syncs and latency of four one-core machines?
5. On 251 such machines, whose links are permanent: does the network of all 700 operators meet the target for all transfers, and do the faults still cascade? The run for question 2 had 487 operators and failed links.
6. On 40 machines with 72 operators (`workloads/national-busy.json`), before and after the changes to flow control and pacing: do the two busy ledgers carry their national load beside real steal, tunnels and 40 ms trips?
   One machine lacks the cores for that load, and its processes are all slowed together. Did the limits on clients' and peers' input cost speed on such machines?
7. On 251, once, with those changes: which rows of the target hold at full size, and what stands in the way of the others?

Question 4 took 3.4 core-hours: 48 operators had syncs of 1.3 ms, half of each core idle, and a p50 of 280 ms. Question 5 took 278, question 6 took 96 for three runs, and question 7 took 283.

## The run

One run of `f3e1b253`, 40 ms apart, with the workload's 700 operators, 15 million wallets with recovery keys, phases and faults. The machines and their sharing were as in [the run of 0.4.0](earlier-national-runs.md#the-run):
576 operators with one core, 60 with two, 24 with four and 40 with eight, 4 cores for the chain, and 12 load shards of 8. No first quorum shared a machine.

**The hosts were far quieter than in that run, so the two do not measure the code's gain.** The operators lost 2.4% of their cores to steal, against 12 to 15%. At 30,000/s, 8 of them lost over 20%, against 157. We did not select machines.
[The smaller runs](#the-two-busy-ledgers-on-40-machines) had more steal.

All 9,926,178 transfers ended: 9,827,025 completed, and 99,153 were rejected, as 1% are overdrafts. The check, which exempts no overload, found no violation. All 500 offline wallets recovered, and no honest stake was lost.

## The time and the limit

| measure | required | measured | 0.4.0's run | limit |
| --- | --- | --- | --- | --- |
| p50 at 30,000/s | | 272 ms | 340 ms | 166 to 186 ms; the floor has 211 |
| p99 at 30,000/s | 500 ms: met | 442 ms; p99.9 567 ms | 805 ms | the same; the floor has 247 |
| The worst ledger's p99 | 1 s: met | 557 ms | 2.4 s | |
| p50 at 60,000/s | | 344 ms | 645 ms | |
| p99 at 60,000/s | 1 s: **missed** | 1,656 ms; 59,023/s completed | 39 s | |
| Transfers that missed P2 | none: met | 0 | up to 76,168 | |
| Wait after ledger 5's operator is killed | | 1.2 s | 3.8 s | about 0.3 s |
| Wait after 50 operators vanish | 25 s: met | 16.6 s | 38 s | 14.6 s: two blocks, the first 4.6 s after the fault |
| Wait after fraud | | **Not measured**, [see below](#why-the-last-were-last) | 23.7 s | |

The limit is eight trips of 20 ms with direct prevotes or nine without, four syncs of 1.3 ms in sequence, and 1 ms of cryptography. The [floor](../benchmarks/floor/CommitFloor.java) adds an update interval of 22 ms, and was not run again.
The median is at 1.5 times the limit, and the p99 at 2.4 times. A fault just after a block would have added 5.4 s to the wait of 16.6 s; [dead-minority-outage.md](dead-minority-outage.md) has that bound.

| phase | offered/s | completed/s | p50 ms | p99 ms | longest, s | ledgers' p99 in s: 50%, 90%, last |
| --- | --- | --- | --- | --- | --- | --- |
| Warm-up, 40 s | 12,000 | 11,780 | 247 | 387 | 0.9 | |
| 60 s | 30,000 | 29,562 | 272 | 442 | 0.9 | 0.43, 0.48, 0.56 |
| The peak, 45 s | 60,000 | 59,023 | 344 | 1,656 | 4.6 | 1.7, 1.8, 2.2 |
| After it, 25 s | 30,000 | 30,494 | 263 | 527 | 1.8 | 0.49, 0.59, 1.1 |
| One operator is killed, 30 s | 30,000 | 29,668 | 260 | 445 | 1.1 | 0.41, 0.49, 0.89 |
| 50 vanish, 60 s | 30,000 | 29,675 | 314 | 1,063 | 16.6 | 0.89, 1.4, 16 |
| Without those 50, 50 s | 30,000 | 29,676 | 291 | 649 | 2.9 | 0.56, 0.75, 2.8 |

Quantiles of single ledgers are up to 7% too high.

## Phases of a transfer

One completed transfer in 300, in ms: 5,507 at 30,000/s and 8,320 at 60,000/s. The typical and slow columns are means over p45 to p55 and p98.5 to p99.5. The quantiles are each step's own, as debit / credit where both have it.

| step | typical | slow | 50% | 90% | last | typical at 60,000/s | slow at 60,000/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Generator, signing, the SDK's window | 1 | 1 | 0 | 1 | 44 | 4 | **198** |
| SDK's batching, trip to the source | 23 | 32 | 22 | 32 | 117 | 27 | **263** |
| Leaders: check, queue, pacer, execution | 50 | 105 | 27 / 19 | 62 / 47 | 109 / 122 | 77 | 73 |
| Leaders' syncs | 6 | 13 | 2 / 2 | 10 / 7 | 56 / 62 | 12 | 17 |
| Trips to the last member | 46 | 63 | 22 / 22 | 31 / 29 | 112 / 91 | 54 | 60 |
| Its waits for echoes | 49 | 52 | 23 / 23 | 30 / 29 | 103 / 112 | 52 | 52 |
| Its work, and the locked path | 0 | 33 | 0 / 0 | 0 / 0 | 320 / 303 | 3 | 85 |
| Its syncs | 8 | 25 | 3 / 2 | 9 / 7 | 214 / 152 | 11 | 11 |
| Trips to the leaders | 43 | 54 | 21 / 22 | 28 / 27 | 74 / 90 | 48 | 53 |
| Trip to the destination | 24 | 32 | 23 | 30 | 94 | 27 | 30 |
| Certificates, the client's query, trip to it, verification | 25 | 32 | 23 | 30 | 55 | 40 | **789** |
| Total | 277 | 441 | 277 | 365 | 660 | 354 | 1,630 |

The last step's quantiles are the trip's. A typical transfer spends about 210 ms on trips, 50 in the leaders' pacers and queues, and 14 on syncs.

## Phases of the run

| in seconds | of | 50% | 90% | last | why the last |
| --- | --- | --- | --- | --- | --- |
| Genesis written, from the first command | 700 nodes | 5 | 7 | 25 | More work: 2.2 million wallets, on a third of its cores |
| Genesis loaded, listening | 700 | 11 | 14 | 35 | The same node |
| First block; the chain waits for every node | 700 | 38 | 38 | 39 | Waiting for that node |
| Ready | 700 | 47 | 48 | 49 | One core, 95% busy |
| Every ledger has answered | 12 shards | 73 | 83 | 83 | Each derives 15 million keys |
| Ledger 5's operator is killed: new leader | 1 ledger | | | 0.1 | |
| 50 vanish: frozen | 35 ledgers | 7.3 | 7.5 | 7.6 | The freeze's timer |
| A newcomer has its snapshot | 239 ledgers | 14.9 | 15.1 | 15.3 | Waiting for the second block |
| Longest waits of the frozen ledgers | 35 | 15.9 | 16.4 | 16.6 | The same, and their backlog |
| Drained, after the last phase | 12 shards | 3.4 | 4.5 | 5.7 | |
| Final check ended, after the last phase | 12 shards | 149 | 151 | 152 | |

## What the machines did

Percent of the cores, from the threads' CPU times. Sending is the server's system time and the tunnel that carries a machine's traffic; disk is the store's and the kernel's storage threads.

| operators | computing | sending | disk | lab, other | steal | waiting | at 60,000/s: computing, sending, steal, waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 core, the idlest 90% | 16 | 21 | 5 | 4 | 1 | 53 | 16, 24, 1, 49 |
| 1 core, the other 10% | 19 | 23 | 5 | 6 | 8 | 39 | 20, 26, 9, 33 |
| 2 cores, the idlest 90% | 10 | 16 | 3 | 2 | 2 | 66 | 12, 20, 2, 59 |
| 4 cores, the idlest 90% | 9 | 12 | 2 | 1 | 1 | 75 | 9, 16, 1, 71 |
| 8 cores, the idlest 90% | 8 | 11 | 1 | 1 | 2 | 77 | 12, 15, 2, 69 |
| 8 cores, the other 10% | 20 | 19 | 2 | 1 | 10 | 49 | 30, 18, 17, 33 |
| Ledger 5's leader | 27 | 20 | 2 | 1 | 6 | 44 | 39, 22, 1, 34 |
| The chain, 4 cores | 4 | 18 | 0 | 1 | 1 | 77 | 3, 18, 0, 77 |
| Load shards | 23 | 23 | 0 | 0 | 4 | 51 | 35, 28, 4, 33 |

Up to 7 points of the waiting are for the disk; the rest is for messages. The servers took 187 cores at 30,000/s and 215 at the peak.
Ledger 0's leader was 51% busy, and 69% at the peak, with its core thread at 63 and 77%. It was a member: the operator had yielded in the warm-up, at 22% steal, and returned after 200 s.

## Why the last were last

| who | cause | evidence |
| --- | --- | --- |
| The slowest 1% at 30,000/s | Waiting for the busy leaders' next update | Leaders' queues and pacers have a third of their excess, and were the longest step at those two leaders for 19 of 56 |
| The slowest 1% at the peak | **Slower machines among the clients** | The three steps in bold, which include the client's own delays, have 92% of the excess. The two shards with 14 and 22% steal had a p99 of 2,533 and 1,741 ms, and started operations 561 and 436 ms late. The other ten, with 0 to 4%, had 785 to 929 ms |
| The next slowest at the peak | Ledger 0, whose median was 623 ms | A member lost 47% to steal. The last member's work and the locked path took 92 ms of a typical debit, and the leader's queue 85. The records do not separate that member's cost from the signature checks of 15,000 debits a second |
| After 50 vanish | The two blocks | The waits ended 0.3 to 2 s after the second |

Steal and delay coincide within one run; we did not vary the steal. Eight of the ten quiet shards were also 92 to 206 ms late at p99, which is untraced.

**The fraud did not happen under load.** The lab's attacker copies the ledger's state on its core thread, which took 0.73 to 0.75 s. Three times its members changed the leader meanwhile, and only the attacker rolled back.
The fourth fork came 9 s after the traffic; two members saw it within 0.1 s, and the operator lost the ledger.

## What stands in the way

| target | obstacle | measurement | what might remove it |
| --- | --- | --- | --- |
| p99 of 1 s at 60,000/s | A load shard takes 5 of its 8 cores for 5,000 transfers and reads a second, so steal queues its work. A late generator counts as latency | Two shards above. The other ten met the target, with little margin | More shards would show it; cheaper sending in the SDK |
| The same, on the servers | Ledger 0's leader and members | Core thread at 77%, verifiers at 1.1 to 2 cores | Wallets that pay once cannot use a [session key](session-keys.md), so each costs a check on every member |
| p99 within twice the limit | The pacers, which trade latency for packets | 50 ms typical and 105 slow, while one-core nodes spend more on sending than on computing | Fewer packets per update |
| A shorter wait beside a dead minority | The block for presences | 14.6 of the 16.6 s | Nothing within the chain's rules |

## The two busy ledgers on 40 machines

`workloads/national-busy.json` has half the national rate, and gives ledgers 0 and 5 their national load; the rates below are the national equivalents. Each column is one run on other machines, so differences of a tenth mean nothing. No run broke a promise.

| | `8e37c3fd`, before the changes | Rates, yields, the outage, and a draft of the racing paths | `819672ce`, with all |
| --- | --- | --- | --- |
| Steal of the idlest 90% of the one-core nodes; of the least idle eight-core machine | 16%; 36% | 9%; 34% | 8%; 45% |
| 30,000/s: p50, p99, the worst ledger's p99, ms | 298, 517, 852 | 298, 458, 524 | 288, 521, 721 |
| 60,000/s: the same | 376, 1,396, 2,359 | 350, 698, 819 | 350, 723, 1,016 |
| The SDK's window, for the slowest 1% there, ms | 747 | 2 | 87 |
| Longest wait after 7 operators vanish, s | 34.2 | 15.8 | 22.8 |

- **At 30,000/s beside real steal, the p99 has not clearly moved.** The slow transfers wait for a sync on a machine that loses half of its time: 13 to 27 ms on average there, against 1.3, since every hand-off between threads waits for a core. The locked path rarely wins such a race.
- The old code did not collapse on these machines, so its limits on input were not the suspected cause of a threefold loss on a contended host. Release 0.4.0 collapses on such a host too:
  it completed 43,354, 28,481 and 16,778 transfers a second while its cores waited 6, 180 and 251 s for the host, and `8e37c3fd` 23,291, 34,568 and 12,741 at 131, 244 and 895 s.
- The second run moved the two busy ledgers ten times on short peaks of steal, which [changed the rule](stalling-leader.md).
