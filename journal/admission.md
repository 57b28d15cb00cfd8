# Bounding a leader's queues in time

## Problem

With 2 s blocks, overload froze ledgers 29 to 58 times and outlasted the load by minutes. Every limit was a count: 8,192
queued requests, and two full updates in flight. For a cold or one-core quorum that is many seconds of work, so members
saw stalls, wallets escalated, requests expired, and each of those made more work. [call-admission.md](call-admission.md) covers the
server's queues, and [failure-detector.md](failure-detector.md) the timers.

## The commit window

| option | verdict |
| --- | --- |
| Smaller counts | No count fits both a 2-core member at 15 µs per entry and an interpreter at 1 ms. |
| Refuse when the oldest request has waited 300 ms | Admits 900 ms of work at three times the capacity, and then drains completely before it admits again. |
| A window from the leader's execution time alone | The slowest member may be ten times slower than the leader. |
| Halve the window at every late commit | One pause of a member makes twelve commits late. |
| **Halve it when a commit that was proposed after a late one is late too** | Chosen, with a target of 150 ms above the least latency. The request queue admits two windows, and [keeps at most four](liveness-seeds.md) when the window shrinks. |

Delay that other ledgers cause would shrink the window for ever, so a small window tolerates proportionally more delay.

The first version started at 12,288 items and had no other bound. 29% of the simulator's overload seeds failed, because a slow machine's first
burst was one event of seconds. Limiting the window to 300 ms of measured execution left 3%. A merge then dropped the two calls that
set that limit, and no unit test noticed; they were restored. The overload phase is now part of ordinary seeds.

## Credits

Credits go first, so they alone can exceed a ledger's capacity. Partial deliveries would bound each update, but cost a hash of the whole
remaining backlog each time, and let a censor advance a channel by one message per timeout. So every update takes all held deliveries, and the
leader sends its sources a `ChannelPause` when those would take over 150 ms to execute or 1 s to commit.

- The first version sent the pause after the execution. By then the next update was three times as large, and the members replaced the leader.
- A review found that members obeyed the pause too, which let a destination's leader block escalated transfers. Only a source's leader obeys it now.

Three repeats grew with the backlog, and no longer do. A lost connection pushes the newest 64 messages instead of all unacknowledged ones. A pull starts after
the held messages. And a pull waits for the oldest expected message; on a busy channel the newest was always open, so every tick pulled.

## The client

A request that waited in the SDK for 30 blocks expired, and its proof cost five polls and a commit. Now a new payment waits unsigned.
Reads got a window of their own, and so did each unavailable destination, so that its retries delay no other transfer.

That destination window first grew by an eighth per round trip, like the others. In `equivocation.json` on 8 cores, one refusal in the first second left
one destination's transfers waiting 8 to 21 s while the median was 2 s. Windows now reopen faster for as long as no refusal follows.

With 1 s blocks 28% of an overload's transfers still expired. A transfer that waited unsigned in the shared window was signed with that window's permit, and then queued in the
window that its destination had got meanwhile. So one pause signed a whole backlog. Such a transfer now moves unsigned. That was a defect, but not the cause: the same share expired afterwards.

The unsigned wait ended at the call's timeout by signing anyway. So after 60 s requests were signed as fast as they had arrived, went ahead of the unsigned ones, and expired in the
queue. The lab's timeouts of 60, 80 and 400 s for blocks of 1, 2 and 10 s match the 28%, 19% and 0% that expired. Such a request now fails unsigned, and the lab waits until its drain ends.
A loopback comparison on cores that were shared with builds gave no result, since both versions starved and froze.

## Pacing: nothing helped

One run on 40 uneven machines, with a new setting every 16 s. The default is 55% of the unloaded latency plus 70% of the queueing.
"Relief" adds up to 80 ms while any participant's thread is busier than the given share.

| setting | p50, p99 ms at 2,000/s | at 4,500/s |
| --- | --- | --- |
| Default, but reads alone wait two intervals | 208, 282; 211, 291 | 258, 465; 269, 478; 295, 576 |
| Default | 210, 275 | |
| 55% and 30% | 208, 306 | |
| 35% and 30% | 204, 368 | |
| 35% and 30%, relief from 60 or 65% | 210, 315 | 274, 449 |
| 20% and 30%, relief from 55% | 211, 291 | |
| Default, relief from 70% | | 278, 483 |
| The same, and a long queue does not shorten the interval | | 311, 561 |

All differences are within those between equal settings. Delaying reads was committed in 4739781 and reverted in 4efae12. Relief was not committed.

Three more experiments on those machines, one run each:

| change | p50, p99 ms | verdict |
| --- | --- | --- |
| The core thread at `nice` 5; at idle priority (3,000/s) | 245, 387; 272, 533, against 245 to 256, 361 to 435 | No gain. |
| The optimizing compiler with little inlining on one core (2,000/s) | 207 to 217, 332 to 380, against 206 to 210, 266 to 294 | Saves 3 points of the core after a minute, and lengthens the tail. |
| The loop wakes at most once a millisecond (2,000/s) | 227 to 231, 310 to 321 | Saves no CPU there. |

## Fewer signature checks per delivery: no safe way found

A destination's leader checks all five prevotes of each delivery. If it accepted tags as its members do, one dishonest source member could tag an invalid signature for the
leader alone, and so cause a freeze on each of 399 ledgers without leaving evidence. Checking only a majority proves nothing, since three prevotes may be two dishonest ones and one honest one.
