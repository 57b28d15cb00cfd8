# The cascade after a mass failure

## Problem

On [487 machines](earlier-national-runs.md), 35 operators vanished. 23 ledgers had lost a minority, but 59 froze. 162 ledgers needed the witnesses, one-core machines saturated, and the handovers took 98 to 168 s.

## Method

The simulator, with 28 operators, quorums of 5, blocks of 2 slots and trips of 20 ms. Two operators crash, which is the ratio of 50 in 700 to operators and to slots. Two ledgers lose a minority, and six lose one member.
Each ledger sends 8 transfers a second. Events have a fixed cost, which is higher on every tenth machine. All figures are single runs of seed 1; the script is not kept.

The simulated wallets are harsher than the SDK: a late call is repeated 13 times in 2 s, and each repeat takes an event's time in the same queue as the votes. A server runs calls after its peers' messages.
So in the rows marked *once*, seven of eight transfers are sent only once, and the waits are those of the eighth.

## Causes

| cause | evidence |
| --- | --- |
| A witnessed update takes about 130 messages in place of 20, and its ledger still made 7 to 10 a second | Among 56 operators, the kill took the 90th percentile of the load from 32 to 56%, and `LockWritten` became the most frequent message |
| Nothing limits the queue of a member that no commit waits for | [The bug](bugs/saturated-member-freezes-ledger.md) |
| A bypass keeps its member saturated | `LockWritten` was 40% of such a member's input, and its co-signature came too late to count |
| Timeouts multiply the writes. The leader and every member repeat them, and each repeat was answered with 75 messages | A saturated network without any fault received 77,162 `LockWritten` for 1,027 `Propose` |
| A dead operator costs an accusation and a handover per seat, and handovers preceded all reports | Among 56 operators, accusations took slots in 6 blocks, and the last dead member left after 139 s |

## Changes

- **Pacing by the slowest member.** The leader times each member's first signature of each update, also after the commit. On busy machines, a lag over 200 ms lengthens the interval. A dead member sends no signature, and so slows nothing.
- **Fewer witnessed updates** on busy machines, once a bypass has lasted for 1 s. Short fallbacks keep their latency.
- **A witness acknowledges to the lock's signers,** and a member's repeat only to it and the remaining member. The same lock is written at most every 900 ms.
- **Any message shows that a member runs,** for the early stall accusation. A dishonest member could always send heartbeats. No timeout changed.
- **One accusation starts all removals of an operator,** as one presence always cancelled them all.
- **Reports precede other ledgers' handovers.** A ledger serves in its next epoch before the chain records the handover. One still goes first if its ledger has reports, or a convicted operator.

| µs per event; on slow machines | code | frozen ledgers | other ledgers: p50, p99, longest, s | longest wait on the two |
| --- | --- | --- | --- | --- |
| 800; 1,200 | Before | 3 | Not drained 2 blocks after the traffic | The same |
| | Both kinds of pacing, and fewer repeats | 2 | 0.46, 6.8, 11.3 | 30.1 s |
| | And acknowledgements to the signers | 2 | 0.38, 2.5, 5.9 | 25.4 s |
| | As released | 2 | 0.37, 3.6, 7.3 | 26.0 s |
| 1,000; 1,400 | As released | 2 | 0.47, 10.3, 14.7 | **44.6 s** |
| 1,200; 1,800, once | Before | 5 others, and a running member lost its seat | Not drained | Not drained |
| | As released | 2 | 0.58, 2.3, 3.6 | 24.9 s |
| 1,500; 3,000, once | As released | **3 others, and a running member lost its seat** | Not drained | Not drained |

The first row had 5 blocks of traffic after the crash, and the others 4. The released code includes other cuts of packets, and the two kinds of pacing were not measured apart.
The waits before the crash did not change at 800 µs. A tolerance of 150 ms with a factor of 3, a cap of 1 s, and 700 ms between witnessed updates each gave a longest wait of 4.6 to 6.8 s, which is within the noise.

In the run of 44.6 s, the wallets' repeats saturated one of the three survivors. Its timers ran late, so it accused after 10.7 s in place of 7.2, and the freeze missed a block.
In the last row the slow machines are saturated before the crash.

## Slots

By arithmetic, for 50 of 700 and the national quorum sizes. `MassRecoveryTest` checks the accusations and the order at a tenth of that size.

| transactions | before | now | rank |
| --- | --- | --- | --- |
| Freezes of about 42 ledgers with a dead minority | 42 to 84 | The same | Before the other ledgers' handovers |
| Presences of their newcomers | About 75 | The same | The same; a ledger resumes without them |
| Accusations | About 185 | At most 50 | After the urgent ones |
| Handovers | About 185 | The same | Last of the urgent ones |

## Starved processes

Eight servers, the chain and the load generator on two cores, with quorums of 5 and blocks of 3 s: 8 s at 500 transfers/s, then 10 s at 6,000. The six runs were simultaneous, each on its own two cores.

| code | completed/s in the overload | p99, s | freezes | promise check |
| --- | --- | --- | --- | --- |
| The parent of `77e212ca` | 185; 588; 267 | 30; 32; 36 | 1; 0; 7 | One credit took 4 blocks in the first run |
| `77e212ca` | 1,210; 1,063; 936 | 30; 34; 33 | 1; 0; 0 | Passed |

The backlog took about as long to drain, and all 64,189 transfers completed in each run.
An earlier set on a busier host, against `16d4a8f2`, had 9, 8 and 10 freezes before and **16, 14 and 8 after**; it was cut off before five of its six checks.

**Wrong guess: the overload causes these freezes.** Nearly all came within 40 s of the start, and those inspected were below height 30. Nine cold JVMs on two cores missed the stall timers' floors of 4 and 8 s.
A member could withhold its stall accusations during its own start-up period. That would also delay a real freeze by up to 20 s, and was not built.

## Rejected, by reasoning only

| option | why |
| --- | --- |
| The leader relays the witnesses' signed acknowledgements | It saves about 40 of 130 messages, and adds 44 signature checks and a trip. Pairwise MACs would be cheaper, but are a new part of the commit rule |
| Write to only a write quorum of witnesses | A fifth fewer messages, and every slow witness delays the commit |
| A shorter absence timeout | A restart of 45 s would cost all seats, and their copies of the history |
| A freeze that lacks a report starts all of that member's removals | The same, and a minority can cause a freeze |
| A separate queue for heartbeats and votes | A vote needs its proposal first, and the ledger needs the votes and not the heartbeats |

## Costs

A member that claims a high load and delays its signatures can hold a ledger's interval at 600 ms, where it reached 300 ms. A member that one quorum accuses, and that cannot reach the chain for 3 blocks, loses all its seats and not one.

## What remains

- **A dead minority costs 18 to 28 s, plus the newcomer's sync.** That is 8 s until the base is endorsed, the wait for a block, and one block for the silent members to prove their presence. About 42 freezes nearly fill that first block; one that misses it takes 10 s more.
- **About two ledgers in 700 lose a majority** when 50 operators vanish. They wait for `chain declare-lost`.
- **A dead member keeps its seat for 7 to 8 blocks,** all of them timers.

## Independent check

Nothing that loses a payment was found. The changed counts of `WitnessTest` are as exact as before.

- **Acknowledgements.** The rule for a co-signature is unchanged, so a missing one only delays. A writer that gives witnesses different signer sets gains nothing, because the leader's own write is then a repeat, which reaches the omitted member.
- **Accusations.** A replay ends with the epoch and the expiry, and a presence starts the cooldown. Without the check of the block's format, 5 replays of stored chains diverge, so the tests guard the old hashes.

The simulator, one seed, 5 members, trips of 20 ms and 300 local payments. Each pair is the median and the longest wait, in ms. No case changed the leader or froze the ledger.

| one member | claims no load | claims 100% |
| --- | --- | --- |
| Is prompt | 157; 386 | 254; 496 |
| Sends only heartbeats | 218; 536 | 477; 780 |
| Sends 800 ms late | 1,040; 1,360 | 1,333; 2,095 |
| Raises its delay slowly to 850 ms | 870; 1,536 | 1,080; 2,030 |

So a dishonest member can make a payment wait 2 s. Two that vote and never co-sign gave 1,036 and 2,400 ms, probably because the third honest member then needs a repeated write.
