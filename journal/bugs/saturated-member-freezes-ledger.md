# One dead member and one saturated member freeze a ledger

**Status:** open, and rarer.

## How it shows

In the [run on 487 machines](../earlier-national-runs.md), 35 operators vanished at 218 s. 23 ledgers had lost a minority, but 59 froze. The members' logs show `STALL` accusations in two groups:
at 224 to 227 s, one activity timeout after the fault, and scattered from 245 s on. A few machines, such as 183, 237, 304, 341 and 461, accused alone on several ledgers each, which freezes nothing.
The event does not name its timer, so the cause below is the simulator's. Failed links may explain some of the run's freezes.

The script has 12 operators, quorums of 5, and 10 transfers/s per ledger. An event costs 1 ms, and 3 ms on member 4. Member 3 is killed at 35 s.

| time | what happens |
| --- | --- |
| Before 35 s | Member 4 is 100% busy. Its ledgers commit without it, and without the kill nobody accuses |
| 35 s | Four ledgers have both members, and now need member 4 for their vote threshold of 4 |
| 41.5 to 41.7 s | Their members accuse from `Replica.onPoll`, that is `FailureDetector.lacksVoteThreshold`: no commit for 6 s, and under 4 recent heartbeats. Three accusations freeze a ledger |
| Within 4 blocks of the kill | The chain removes member 4 as absent, although it runs |

With 4 ms on member 4, the stall timeout (`isStalled`, one block) accuses first, at 45.1 s. With 5 and 7 ms it is `lacksVoteThreshold` again.

**Wrong guess: saturation on the locked path suffices.** With equal machines, the kill raised the neighbours' load, and cut the commits, but caused no `STALL` accusation:

| ms per event | load before, percent | committed in 8 blocks, of 9,480: no kill; kill |
| --- | --- | --- |
| 2.2 | 82 to 90 | 9,447; 6,848 |
| 2.6 | 86 to 100 | 9,395; 6,618 |
| 3.5 | 99 to 100 | 9,219; 1,187 |

## Cause

A quorum of 5 commits without its slowest member, so no window limits that member's queue. Its heartbeats and votes wait in that queue. When another member dies, the ledger needs it at once,
and a member that is seconds behind looks like a second dead one.

## Partial fix

The leader [paces by its slowest busy member](../cascade.md), so that member's queue is short when it is needed. Any message of a member now shows that it runs. No timeout changed.

We first called it fixed, on the test's one seed. An unrelated change of the direct prevotes then made that seed fail, so we ran twelve: seeds 5 and 6 still freeze.
In both, three members accuse within 2.6 s of each other. Which timer expires was not traced.

With [flow control by rates](../flow-control.md) and [the lag in the pacer](../racing-paths.md), none of the seeds 1 to 24 froze, and a few commits later 2 or 3 of 12 did again. So we traced one.
After the kill the commits took 3 to 11 s, and the leader still proposed every 0.55 s: its average latency moves by an eighth per certificate, and few arrived. The stall timeout then expired.
The pacer now also reads the age of its oldest uncommitted update, and none of the seeds 1 to 33 froze.

After further commits, seed 4 did. Its member was 6 s behind before the kill, and the leader proposed every 0.1 to 0.5 s, so the lag was not counted. It counted only with a recent heartbeat that claimed a load, and such a member's heartbeats are late too.
A lag of over 1 s now counts without one, and none of the seeds 1 to 24 freezes. Twice an unrelated change has shown a further cause, so there may be more.

A member with 5 ms per event is still removed as absent, in the first seed tried. It is saturated even at the longest interval, so pacing cannot help; the ledger would have to move before another member dies.

On real processes, a member that shared its core with 100 busy loops handled a closed connection up to 15 s late. When another member was killed, their four ledgers froze, the longest payment took 18 s, and it lost those seats.
Its peers had cores, so [their timers](busy-cores-freeze-ledgers.md) ran as usual, and they cannot tell such a member from a dead one that must be replaced as fast.

## Test

`SaturatedQuorumTest.memberThatIsFiveTimesAsSlowKeepsItsSeat` is marked as expected to fail. `noSeedFreezesBesideASaturatedMember` runs 12 seeds with 3 ms.
The values of hashes decided which seeds froze, so no single seed can guard the partial fix.

[Busy cores without a dead member](busy-cores-freeze-ledgers.md) had other causes.
