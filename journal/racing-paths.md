# Racing the two paths

## Problem

The unanimity timeout followed the average commit latency, so a steadily slow member was never bypassed. In [the national run](earlier-national-runs.md#the-late-transfers) one member of the busiest ledger signed last in 72% of the updates,
after a median of 157 ms, and the leader requested 15 locks in 476 updates. [Four mechanisms](slow-members.md) patched that timeout: an early fallback, its budget, a probation for cold members, and a growing hold time.

## The rule

An update is overdue if a prevote is missing at its deadline. It then takes both paths, and so do later ones, until six in a row meet their deadlines. [The manual](../docs/protocol-commit.md#choosing-the-path) has the numbers.

- **The deadline counts from the first prevotes of that update,** so no average can absorb a slow member. It cannot count from a vote threshold: the echoes make 2 of 5, or 3 of 7, prompt members wait for the slow one.
  A vote needs no echo, so on the locked path none waits.
- **It includes the cost of a lock,** which falls with the update's size and rises with the quorum's load. The same cost spaces the locks, in a race and beside a dead member.
- **A race needs no new message.** Members already prevoted an update whose lock request followed it. No signing rule changed.
- **Commits follow the quorum, but pacing still follows the slowest busy member.** From a lag of 1 s it also delays full updates, which the [window](flow-control.md) then takes for latency.

The four mechanisms and the wait for the next witness write are gone. Witnesses take a write every 25 ms instead of every 100.

## Method

The simulator now charges packets, syncs and bursts of steal (`MachineCosts`). The script, which is not kept, drove `ScaleTraffic` with the mix of `national.json` on 36 operators, 40 ms apart, at 1,500 transfers/s for 8 s.
An event took 120 µs, a packet 150 and a sync 300; the two busy ledgers had fast machines. Steal came in bursts of 7 ms, and was 0 to 1.2 times a machine's work, over half for 22% of them. It also delayed their syncs.
The load rose twentyfold 3 s before the measurement, except in the rows marked *ramp*. Clients cost nothing. Each figure is one run, and a run is chaotic: one fallback can change its p99 by a factor of two.

On 48 one-core machines, the real p50 and p99 of the old rule were 298 and 517 ms, against 279 to 301 and 437 to 633 here.

**Wrong guess: the load counts stolen time, and so makes updates linger needlessly.** Those machines reported 20 to 34% while they were about half busy. Eight with 55% steal and 5% idle time reported only 36 to 47%.
So the back pressure from a load of 50% never applied to a saturated machine. It now applies from 35%, and the simulator counts half of `MachineCosts` as load.

## Small ledgers should wait

p99 in ms. "Writes" are the witnesses' acknowledgements per node and second. The second and third rows also paced differently, and the later ones include the session keys, the flow control and the leader's yield.

| rule | seed 1 | 2 | 3 | 4 | 5 | 6 | writes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Early fallbacks with a budget, as in 0.4.0 | 617 | 538 | 437 | 584 | 465 | 633 | 12 to 72 |
| Race while the locked path wins | 984 | | 1,736 | | | | 65 to 161 |
| Race while overdue; the deadline adds the cost once | 618 | | 409 | | | | 3 to 23 |
| Four times, up to 250 ms | | 2,513 | | 1,924 | | | 39 to 44 |
| Four times, up to 1 s | 403 | 1,398 | 399 | 778 | 391 | 1,711 | 0 to 23 |
| **The same, and a rising cost ends the race** | 411 | 440 | 397 | 487 | 387 | **843** | 0 to 13 |
| The cost of a saturated quorum at any load | | 423 | | 451 | | | 0 |
| *Ramp:* 0.4.0 | | 803 | | 1,376 | | | 26 to 41 |
| *Ramp:* four times, up to 1 s | | 431 | | 419 | | | 0 |
| *Ramp,* one dead node: 0.4.0; chosen | 643; 621 | | | | | | 58; 46 |

**Wrong guess: the tail comes from waiting for slow members.** Much of it came from not waiting. A lock costs the slow member, and 15 witnesses, more than it saves a few entries, and a machine near saturation then falls behind on all its ledgers.
The median fell by only 6 to 21 ms.

**Racing while the locked path wins sustains itself.** A narrow win counts like a wide one, and the race's own load makes the next.

**A sudden load starts races everywhere.** The members' claims are up to 3 s old, so a lock seems free. Ending a race when the cost rises removes most of that; seed 6 shows the rest.
Ignoring the load removes all of it, but an idle network would then wait 1 s for a paused member, instead of 170 ms.

| also tried | p99, against | outcome |
| --- | --- | --- |
| Twice the interval in a race, as before | 1,112 and 695; 1,398 and 778 | Within the noise |
| Space the locks by their own excess latency | 432 and 1,675; the same | No reliable gain |
| No linger; twice the linger | 418; 412, against 388 | Unchanged |
| 70% of the interval | 388; 388 | p50 fell by 7 ms, for 8% more messages. Unchanged |
| 30% of the interval's queueing term | 461; 388 | Unchanged |

## Large ledgers should wait too, unless the member has time to spare

Ten operators without a delay, at 6,000 transfers/s, of which 40% go to one ledger. One of its members is stopped for 50 ms of every 100. p99 in ms, of the prototype in the third row:

| an entry takes | healthy | 0.4.0 | chosen; no race began | race at any cost | race at any cost, and pace by the quorum's load |
| --- | --- | --- | --- | --- | --- |
| 32 µs | 34 | 152 | 137 | 856 | 936 |
| 55 µs | 213 | | 378 | 2,193 | 2,635 |

**So the first idea, to race every large update, failed.** A bypassed member still executes everything. While commits wait for it, their latency lengthens the interval, and larger updates let it keep up. A race removes that feedback and adds work.
That is why its lag now feeds the pacer in a race. A race pays beside a slow disk, a slow link or a long pause: with 300 ms of either, `SlowMemberTest`'s longest wait falls from 668 ms to under 100 ms above a healthy quorum's.

The probation had also exempted a cold member from the pacing. A saturated member's late timers make it cold, and with that exemption 9 of `SaturatedQuorumTest`'s 12 seeds froze. Now only the delay of full updates exempts it.
The new flow control arrived at the same time, and we did not separate the two. [The last freezes](bugs/saturated-member-freezes-ledger.md#partial-fix) had another cause.

Without any exemption, `SlowReplicaTest.backlogsOfSeveralLedgersShareOneBudget` failed. Its member's time goes to execution, so fewer updates saved nothing, and three larger ones in a row cost it the lead of its own ledger.
With the whole exemption again, all 12 seeds froze. So a heartbeat now names the ledger's share of execution, and a cold member is exempt only if that is over a tenth of its other load.

## Real processes

Three alternating pairs on 32 shared cores: `1b0f113d` with this change reverted, and with it. Every promise check passed. In the first pair the cores waited 1,000 s for their host, and in the others 230 to 400 s.

| `benchmarks/measure` | without | with |
| --- | --- | --- |
| `slow-member` at 21,000/s: p99 while the member stalls, ms | 2,028; 425; 611 | 3,080; 406; 482 |
| Its worst ledger | 2,114; 446; 684 | 3,817; 461; 918 |
| Its median | 882; 218; 236 | 808; 202; 205 |
| The healthy p99 before the stalls | 4,502; 239; 219 | 5,288; **303; 258** |
| Server µs per transfer; races or timeouts in the whole run | 706, 759, 754; 5, 2, 1 | 718, 795, 799; 92, 23, 16 |
| `one-ledger`, completed/s | 68,074; 74,712; 79,131 | 65,304; 78,673; 78,527 |
| `tiny-updates`: p99, ms | 269; 266; 305 | 273; 271; 270 |
| Its server µs per transfer | 5,963; 5,964; 6,092 | 6,059; 6,269; 6,360 |

So on one machine the change gains little beside this member, as the simulator predicted, and **the healthy p99 was higher in all three pairs.** We suspect needless races, but did not record when they began.
The cost of a lock ignores that a vote needs every signature checked, and a prevote only a majority's share. Charging that per request is the next thing to try.

On separate machines, the slowest transfers still wait for the last member's sync, about 80 ms. That is less than the locked path adds at a round trip of 40 ms, so no race can win it back.
Syncing before the echoes would, but [a restarted member could then report a fork](echoes-and-witnesses.md#options).

## What the locked path loses

Delivery tags also accompany co-signatures, so they lose nothing. Direct prevotes are lost, which is one trip per transfer; a race still sends them, in case unanimity wins. Direct co-signatures would return that trip, and were not built.

## Changed tests

| test | change |
| --- | --- |
| `SlowMemberTest.frequentPauses…` | It counted the budget's fallbacks. `smallLedgerOnBusyMachinesWaitsOutBurstsOfSteal` allows none |
| `WitnessScenariosTest.leaderWrites…` | 36 to 44 writes a second, for 10 to 14 |
| `SlowLinkTest.slowPeer…` | The member must ask a slow peer first, which had been a random draw |

We had also narrowed `restartedMemberIsBypassedUntilItIsPrompt` to one ledger, and blamed a returning leader for its lock request. That was wrong: an idle ledger's six updates take 18 s, and it was still racing.
A race now also ends after 2 s, and the test is as before.

## Costs

- On busy machines, a small ledger waits up to 1 s for a member that falls silent without closing its connections, where it waited 100 to 220 ms. It also waits for a restarted member's short pauses.
- On idle machines a pause costs up to about 10 ms more than with the early fallback.
- A member that signs 1.3 s late can hold even full updates 600 ms apart. Before, it could delay every commit by 850 ms.
- A participant can make a witness check 80 locks a second instead of 20.
- A quorum of 3 bypasses nobody, and two slow members of any quorum set its pace.
