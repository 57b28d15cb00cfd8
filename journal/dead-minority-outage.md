# The outage beside a dead minority

## Problem

When 50 of 700 operators vanished, 35 ledgers froze, and [the longest wait was 38 s](earlier-national-runs.md#phases-of-the-run). The target is 25 s, at any phase of the fault within a block of 10 s, and also if the connections stay open.

## The timeline and its bound

The chain must publish a member's removal, give it a block to answer, and publish the redraw. A fault just after a block therefore costs two blocks, 20 s, before any newcomer is known.

| step, in s | before | cause | now | bound |
| --- | --- | --- | --- | --- |
| The chain can publish the removals | 7.3 to 8 | Only a freeze did, and its timer must outlast a restart | 0.4 to 0.6; 1.4 to 2.3 with open connections | A round trip; a failover timeout |
| The block that does | 0 to 10 | | 0 to 10 | 0 to 10 |
| The block for presences | 10 | | 10, with the freeze inside it | 10 |
| The survivors reload their state at the base | 0.4 to 2.8 for 180,000 wallets | They rolled back on that block | 0 | 0 |
| A newcomer finds a source | 0, or 2 for each dead or empty one | It asked the members by id, the other newcomer too | 0 | 0 |
| It gets the state | Up to 16; 33 on a starved host | The leader's first proposal moved the head, which could then not be proven. The source served its last snapshot, often the genesis | 0.4 to 2.2, for 13,000 to 180,000 wallets | Its restore |
| The first commit | 0.2 to 3 | Nodes that lacked the block or the snapshot had ignored the proposal and its votes | 0.2 to 0.4 | 0.1 |
| The same, with a dead operator | 1.8 more | The new epoch timed it again | 0.2 more | 0 |
| Sources debit again | Up to 1 after the first commit | Each asked for a newer certificate once per tick | 0, from the block | 0 |
| Clients repeat those transfers | Up to 5 | The backoff grew with the number of waiting calls | Up to 0.5 in Java; in TypeScript each answer resumes two | 0 |

The steps that name no wallets are from the simulator, 40 ms apart, or from the code. The last two rows and the backlog itself probably make up the national run's untraced 5 s; no record of that run confirms it.

## Measurements

All are single runs, 40 ms apart. The phase of the fault within a block was not controlled, so the worst case is the sum of 20 s, the first step, and the last column.

| run | fault | accused, s | resuming block, s | snapshots after it, s | longest wait, s | its end after that block, s |
| --- | --- | --- | --- | --- | --- | --- |
| 72 operators on 40 machines, `national-busy.json`, before | 7 killed | | | | 34 | |
| The same on other machines, with new flow control and one chunk in flight | 7 killed; 7 ledgers froze | 0.3 to 0.9 | 12.5 | 0.4 to 2.2 | 15.8 | 2.6 to 3.7 |
| 16 operators on a shared host, 1,500 transfers/s, half of them with ledger 0 and its 180,000 wallets | 2 members killed | 0.5 | 16.1 | 2.0 | 19.7 | 3.6 |
| The same, with two chunks in flight and more contention | 2 members cut off | About 2 | About 16 | 2.2 | 21.5, of a transfer from before the fault | About 3.5 |

That gives about 24.5 s after a kill and **25.5 s with open connections**, at the worst phase. The simulator's first commit comes after at most 20.8 and 22.4 s. No run had 700 operators.
Two more runs of the 16 operators fell into periods in which the host stopped the processes for seconds. The former code waited 84 s there, the new one 110 s, and both missed P2 on many ledgers. They compare nothing.
On the 40 machines, no member accused anyone of missing votes before the first fault.

**What stands in the way** is the time after the block: the download, and then about 1.8 s for the first commit and the backlog, while the newcomers also backfill. The second chunk in flight has no measurement of its own.
A ledger of a million wallets misses the target by its restore alone, since no newcomer is known sooner.

## Options for the first step

| option | outcome |
| --- | --- |
| Freeze sooner if the connections have closed | Reasoned only. Each restart of one member of 3 would freeze its ledger, a second contested stall redraws the quorum, and a silent machine gains nothing |
| Draw in the first block, and let a presence undo it | Reasoned only. A dishonest member beside a restarting one would see the draw, and keep its seat unless it liked the result |
| Accuse each member of absence sooner | Reasoned only. That starts all of an operator's removals, so a restart of 45 s would cost every seat. It takes a slot per member, not per ledger |
| Any participant may demand presences, or members sign on request | Reasoned only. A tenth of the operators could then demand about 116 presences per block, of 50 slots |
| Sign after 3 ticks without a heartbeat | Reasoned only. It needs no probe, but leaves 1.8 s of the target for everything after the block |
| **Members probe each other while they wait, and a majority's `MISSING_VOTES` publishes the removals of the others** | Built |
| Also delete the early stall timer | Rejected. With blocks of 2 s the freeze would wait for the floor of 8 s, and the base's snapshot needs the time |

The accusation freezes nothing, so its timeout can be the failover timeout. The freeze keeps its timer and its rule, and `tools/check_freeze_rule.py` is unchanged.

**No free redraw.** Removals expire in the block of the freeze only if an earlier block published every removal of the ledger. So each member had a block to answer, as before, and a coalition that omits a running member's report causes a new removal and another block.
Without a freeze the removal takes 6 blocks, as an absence does. The cooldown after a presence bounds the slots that a minority can waste.

**Block space.** Each ledger takes one slot in each of the two blocks. With more than 50 dead minorities, the rest wait a block, as before.

## Wrong guesses

- *Repeating the votes to a newcomer that becomes ready is enough.* One simulated case in 40 still took 2 s for its first commit. The snapshot's source had missed the proposal too, and after its empty answer the newcomer waited a tick before it asked anyone else. An empty answer now ends that wait.
- *The Java SDK sleeps through the new epoch.* It already woke a ledger's calls, within its route poll of 0.5 s. Only transfers that another ledger had deferred kept their backoff.

## Costs

- A member whose absence stops a ledger keeps that seat for at least 11 s, not 17. Any rule whose worst case is 22 s has that best case.
- A restart of one member of 3, or a pause of two of 5 for over a second, takes a slot for the accusation and one for each presence.
- A member that proved its presence in the last 6 blocks is not accused, so its ledger has the former timeline.
- Every freeze writes a snapshot on each participant.

## After fraud

A freeze follows evidence within a second, so nothing precedes it. It ends in the next block if a vote threshold reports, and otherwise one later: 20.6 s at worst, which is the bound above.
The national run's other 3 s match a reload of its ledger, by inference only. That now overlaps the wait for the block. It still [blocks the node](bugs/j33-reload-blocks-node.md).
