# One slow, cold or dead member

The early fallback, its budget and the probation were later [replaced](racing-paths.md).

## Problem

Unanimity waits for every member. On 400 machines leaders logged 946 timeouts in 90 clean seconds, and when six killed nodes restarted, the network's median rose from 0.25 to 0.52 s.
On 40 machines at the national load, 58 of 115 timeouts coincided with a member's steal time, 33 with its slow sync, and none with a collection.
There, one dead member took the busiest ledger from 7,500 debits a second to between 2,000 and 5,000, with waits of 36 s and a leader that was 39% busy.

## Method

`LatencyNetwork` in the simulator: 16 operators, quorums of 5, trips of 20 ms, syncs of 2 ms, and Poisson arrivals of 50 transfers a second from one ledger to another.
One member of the source fails. The cold member restarts after 5 s, and then runs for only 10 to 60 ms between pauses of 20 to 300 ms. Neither column has direct prevotes, and the interval is 55%.

| Member | Before: p50, p99, longest, ms | After | Peer messages, after over before |
| --- | --- | --- | --- |
| Healthy, at 100/s | 206, 223, 225 | 206, 223, 224 | 1.01 |
| Two pauses of 100 ms in 8 s | 206, 296, 317 | 205, 294, 317 | 1.09 |
| 150 ms | 207, 361, 371 | 205, 352, 360 | 1.16 |
| 200 ms | 207, 404, 419 | 207, 346, 360 | 1.04 |
| 300 ms | 208, 453, 473 | 208, 345, 362 | 1.02 |
| 500 ms | 212, 474, 487 | 209, 333, 361 | 1.07 |
| Dead | 297, 412, 417 | 275, 331, 332 | 1.00 |
| Cold | 321, 507, 531 | 282, 385, 417 | 2.35 |

The changes were measured together, but each row mostly shows one of them.

## Changes

- **An early fallback** (the pauses). It starts 30 ms after the average commit latency, if the missing prevotes could all be one member's fault. Any pause now costs at most about 140 ms, instead of 260, and 20 more since direct prevotes serve only the unanimous path.
  A fallback costs 500 to 1,000 messages and the witnesses' checks, so it has a budget; without one, a network that is merely slow would load itself further. It starts no hold time.
- **Members still prevote an overdue update.** Otherwise the early fallback would lengthen the pauses that end during its first two trips. The model of the echo rule already allows a prevote after a vote.
  The rule that keeps an uncheckable id out of the reports still stops these prevotes.
- **The return to unanimity waits for the overdue height.** The old test compared with the certified height, which the paused member had long voted for. So a long pause cost a second timeout, and a longer hold.
  A quorum of 3 keeps the old test. Its locked path waits for three of the slow member's syncs, and with syncs of 6 s the new one got the quorum redrawn sooner.
- **The pacer forgets a pause when it ends.** Its queueing term takes the lesser of the average and the last latency.
- **A small update waits for the next write** (the dead member). Its entries used to wait up to 68 ms for the interval, and then up to 100 ms for the witnesses.
- **A cold member is bypassed until it has been prompt for 2 s.** The writes used to stop at its first acknowledgement. From then on the ledger ran at its pace: the timeout follows the average latency, and so seldom fired.
  Its load of 100% also set the linger of all its ledgers to 120 ms, and no longer counts.

**A pause of 150 ms gains almost nothing, and cannot.** The locked path needs a request and 4 further trips, so with the detection it adds about 135 ms.
Members could detect a missing echo one trip before the leader, for 22 ms; that was not built. Running both paths always would bound nothing better, because of the 100 ms between writes.

## The commit window took the locked path for a queue

The window halves whenever commits take 150 ms more than the least latency. Two more trips, two more syncs and the wait for a write exceed that without any queue, so it shrank for as long as the member was dead.
The pacer's queueing term lengthened the interval for the same reason, and an update holds only a third of the window. Both now subtract what the path adds, and an update that is full of requests waits for no interval.

The simulator reproduces it with entries of 400 µs at 500 transfers a second, a fifth of the CPU:

| Syncs take | Before: p50, p99, ms | After |
| --- | --- | --- |
| 7 ms | 397, 484 | 398, 495 |
| 17 ms | 717, 2,747 | 454, 515 |
| 32 ms | 2,576, 7,609 | 552, 629 |

A first version also sent an update at once when it was full of *credits*. `ChannelPauseTest` then saw leader changes at three times the capacity, probably because the sources' pause is computed from the credits that wait.

## The restarts on 400 machines

That run's logs were not kept, so its cause is inferred. Six nodes take part in about 36 ledgers, and the median doubles only if those include the busiest.
The simulator shows two mechanisms that would then do it: the cold member's pace, and the shrinking window. The operator's return to the lead is no suspect, since it waits 20 s.
TLS handshakes with 400 peers, and compilation, are what makes the member slow; the probation covers both. Nothing here was run at that size.

## Independent test

Reading found no unsafe prevote after a vote: it still needs its echoes and the same signature checks, and `requireLock` precedes every signature while an id is uncheckable.
`tools/check_commit_rule.py` is no evidence either way, since it models the thresholds without echoes or witnesses. A false claim of load or coldness reaches only the documented maxima, or the locked path.
On real processes with quorums of 5, a pause, two kills and a rollback at 200 transfers a second broke no promise, and the longest wait was 767 ms.
