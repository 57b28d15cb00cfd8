# Eleven seeds that missed a deadline

**Problem.** Of 100,000 seeds, 11 broke a liveness invariant. They had four causes, all in the product. No invariant or fault model changed.

## A false claim to sync (2015736, 2020338, 2055278)

A newcomer that says that it is syncing doubles the timeout of an epoch's first commit, up to 24 blocks. A Byzantine one said so for ever, so each
empty epoch took 24 blocks, and its disputed window 30 more.

| option | outcome |
| --- | --- |
| Allow only the time that the state's size explains | Built first. `ledgerRecoversWhenEveryNewcomerSyncsSlowly` failed: a small state can be slow for everybody. |
| Believe only a newcomer that reports no state | Reasoned only. It fixes these seeds, but a liar can report any head. |
| **Apply that bound from the moment at which another newcomer has synced** | Chosen. A sole newcomer keeps the doubling, for the two epochs until the redraw. |

## Timers that start late (2003861, 2004289, 2051744)

P2 gives a transfer 3 blocks, but each member timed a delivery for a whole block from the moment at which it held it. A notice takes up to a block before that,
a refund repeats both, a new epoch of the source dropped the held delivery with its timer, and the time before an epoch's first update did not count.

| option | outcome |
| --- | --- |
| Send all notices more often | Rejected: it costs every plain payment. Only a refund's notice leaves at once. |
| Shorten the timeout of every delivery | Rejected: a censor would lose the lead before the 9 ticks that prove its fault. |
| Carry the timer across the source's epochs | It fixes one of the four restarts. |
| **Give a refund, or a credit that is two heights old, the timeout's floor of 4 s** | Chosen. The age is in the certified message, so nothing resets it. The head start does not count towards an accusation. |

The worst case still exceeds 3 blocks: by the timers, a refused transfer whose pushes are withheld and whose leaders censor at both ends takes about 3.4, plus 0.3 per further dishonest leader.

## An operator that asks for a lead that it cannot take (2015490, 2030466, 2040826, 2068531)

To avoid being deposed, a saturated operator asked for the lead while it was seconds behind. It executed them in silence, timed out, and asked again. Meanwhile each
repeated suffix made it fetch the same updates again. Now a replica whose missing updates would take over a failover timeout is no candidate. An operator that must lead installs a snapshot
and asks at once, and a new leader sends beacons while it executes. Waiting until it has caught up was not enough: a slower machine never does, and would be deposed.

The logs of a real run showed the same symptom. A starved machine, with events of 269 ms and syncs of 409 ms, asked for the lead as soon as its start-up period ended, and lost it within
2 s, twice. A pause of three quarters of the timeout, or a slow sync, now restarts that period. In a script with a pause every 5 s, the view after 40 s fell from 13 to 1. It has not run on real machines.

## Backlogs that fill a thread (2047183)

Each replica that was behind took one update per turn, so a payment that needed the node waited for all of them at each step. Those replicas now share two thirds of the thread.
With three backlogs on one node, a local payment's wait fell from 1.9 s to under 0.5 s. The price is that catching up takes 1.5 times as long, until less than a failover timeout of work is left.

## Found on the way

| defect | change |
| --- | --- |
| A convicted operator led view 0 of its next epoch for 2 ms, and split the members with two forks. No view could start. | Members hold the updates of a convicted or deposed leader. |
| The operator and the member that claimed the most cores succeeded each other by closing connections: view 30 after 1 s. | A participant that led in the last 20 s comes last: view 7. |
| A member that was far behind timed an escalation that the leader had long committed, and accused a stall (3024285). | It first executes up to the height that was certified when the timeout ended. Pausing the timer while it is behind would let a leader keep it there. |
| Every tick hashed every held delivery again. | It is checked only when the channel has moved. |
| A false pause refused every ordinary debit of a channel. | A pause admits a debit a second, in bursts of four. **This is partial.**  A higher floor would also be the load that 400 sources may put on an honest destination. Only a majority of its members could refute a pause, and they cannot observe whether their leader is slow. |

## A queue that outlasts its window (5178, 5697, 5994 with `phaseRatio=1`)

The request queue's limit of two windows applied only on admission. After the window had fallen to 16, leaders still held about 100 requests, and proposed five per update.
That saturated the slowest member for 20 s after the load, which kept the window small. A wrong guess came first: lowering the debits that a pause admits from four a second to one.

Of seeds 5,001 to 6,000, 733 have an overload. The table shows the slowest of each seed's payments a block after it; the deadline is 5 s.

| version | p50, p99, maximum, ms | seeds over 2 s | failed |
| --- | --- | --- | --- |
| `f47d80a` | 257, 2,253, 3,886 | 9 | 0 |
| `988103c` | 275, 1,396, over 5,000 | 7 | 3 |
| **Refuse the newest requests beyond four windows** | 271, 1,087, 2,874 | 4 | 0 |
| Beyond two windows | 268, 939, 2,544 | 1 | 0 |

The first two rows show no clear regression: both have the long tail. Two windows would discard verified requests at every halving of a full queue's window.

## Still failing

Of 36,000 new seeds on `20cb869`, two failed: 3024285 above, and 3011120. There the source's leader hid the debit's certificate, its members' notices named the message two blocks
later, and then both ledgers' dishonest leaders idled through a rotation. It is not fixed: the delays add up across several timers, and shortening those affects honest leaders under load too.

With `phaseRatio=1`, seed 6057 fails `LoadIsNoFault`, with and without the queue's bound below. A saturated operator starts a view without the previous leader's two uncommitted updates. That member has signed
those heights and does not vote, so the quorum of 5 needs a member that is 30 updates behind. Nothing commits for 10 s, and a member accuses a stall. It is not fixed, since that changes when a view may start.

## One overloaded ledger

In the simulator, ledger 0 of 16 was offered three times its capacity. Two seeds each; the other ledgers' p99 without the load was 443 and 455 ms.

| commit window | their p99, ms | transfers that ledger 0 committed |
| --- | --- | --- |
| A target delay of 150 ms, as built | 677; 632 | 4,415; 4,651 |
| The same, in six updates instead of three | 624; 748 | 4,340; 4,573 |
| 100 ms | 587; 573 | 3,871; 3,413 |
| 75 ms | 600; 591 | 3,223; 2,976 |
| 40 ms | 508; 516 | 2,273; 2,237 |

100 ms would meet the target of 1.5 times, and cost the busiest ledger a fifth of its rate. The window was left as it is.
