# Where the time goes

The main job at full size is `workloads/national.json`. [docs/lab.md](../docs/lab.md#where-the-time-goes) has the commands that print these tables.

## Questions that need many machines

1. On 40 machines: at which rate do the leaders of ledgers 0 and 5 saturate on 8 cores, and in which thread? Does an overload end before the faults begin?
2. On 700: what are the latency and the waits, and what do the machines do meanwhile? One machine cannot show the fan-in of 700 channels, the full mesh, or the slowest of many machines. Not run yet.
3. On 10, just before that: do its build and the floor run on one-core machines?

## The two busy ledgers on 40 machines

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

**No leader saturated.** For the first 15 s at 60,000/s the p50 was about 400 ms, and the core threads of ledgers 0 and 5 were 69 and 58% busy. Our guess had been that they would be the limit.

**Ledger 0 collapsed with idle cores, twice.**

| cause | debits/s offered | committed | updates/s | leader's core thread | effect |
| --- | --- | --- | --- | --- | --- |
| None | 15,000 | 15,000 | 27 to 48 | 69% | |
| Two members lose 21 and 39% of their cores to steal | 15,000 | down to 2,400 | 31 to 38 | 55% | The backlog lasted 28 s after the phase |
| One member is killed, and two still have steal | 7,500 | 2,100 to 5,600 | 9 to 11 | 39% | p50 7.8 s, and waits of 36 s |

The requests waited in the leader's queue, and after its refusals in the SDK's window. By reading, `CommitWindow` takes a slow member's delay and the locked path's further trips for queueing, and shrinks.
The dead member was accused after 29 s, and the first handovers reached the chain after 77 s.

Of 115 unanimity timeouts at 30,000 and 60,000/s, 58 coincided with a member's steal, 33 with its slow sync, and none with a pause of its JVM.

The final check took 173 s, because every shard reads the busy recipients' whole histories.
