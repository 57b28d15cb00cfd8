# Flow control between ledgers

A rate per source replaces the pause of all sources, and one estimate of the quorum's rate gives both that and the commit window.

## Problem

A leader paused all sources for twice the execution time of its waiting credits. It derived that time from the largest window, 12,288 items in 300 ms, so a pause took at least 49 µs per credit on any machine.
While each burst caused a pause, a ledger took at most 20,500 credits/s. The sources refused meanwhile, the SDK backed off for up to half a block, and the next burst caused the next pause.
[In the national run](earlier-national-runs.md#the-late-transfers) ledger 5 completed 18,168/s of 24,478 with idle cores.

The window halved whenever commits took 150 ms longer than the fastest one, whatever the cause. Ledger 0 fell from 15,000 to 2,400 debits/s beside two members with steal.

## A window or a rate

| option | verdict |
| --- | --- |
| A window of debited and uncredited messages per channel | Not built. It needs a message per delivery to each limited source. A commit frees a whole update's messages at once, and the next update takes them all, so nothing would break up a burst. Its size would also depend on each source's commit latency, which the destination does not know |
| A rate from the measured throughput and the queue | Not built. Below the capacity the throughput is the offered load, so one pause of a member would limit the sources to less than they had sent |
| **A rate from the window's estimate and the queue** | Chosen. It has no state and no latency measurement of its own |
| A limit on the credits per update | Not built. Members time a leader that omits a delivery, and excuse only full updates |

## The estimate

It starts at the leader's own execution rate, and stays there unless commits are late for about a second without one exception. A member with steal is prompt now and then, and a queue never is.
It then falls to 85% of the measured rate. The size is not the cause if the window had room, or if a decrease does not lower the latency by a tenth. Then the budget rises instead, up to 1 s.
Latency counts from the arrival of an update's oldest credit, so it includes the pacer's interval and the leader's execution.

## Measurements in the simulator

`DestinationLoad`: a round trip of 40 ms, six sources, and a quorum of 3 that executes 1,000 entries/s. The pacer's interval leaves about 720/s of that, also for requests.
Mean credits or debits per second after the first 2 s, in one deterministic run of 10 s each. The last column includes the changes to the pacer and the path of the same release; the first version, without them, had 712, 703, 352, 79 and 715 in the overloaded rows.

| case | offered/s | before | after |
| --- | --- | --- | --- |
| Credits | 800 | 315 | 709 |
| Credits | 2,000 | 447 | 676 |
| Credits, one member at half speed | 1,000 | 191 | 446 |
| Credits, one member at a tenth | 200 | 55 | 85 |
| Credits, one member paused half of the time, for 20 to 250 ms | 350 | 284, with 18,000 refusals | All, with none |
| Debits, one member's syncs take 200 ms | 300 | 68 | All |
| Debits | 1,000 | 725 | 720 |

At 2,000/s the longest time from a debit to its credit fell from 6.4 to 1.1 s. With a member at a tenth of the leader's speed, the first burst still takes 5.2 s, because the estimate starts at the leader's rate.
The cost is a longer queue when requests alone exceed the capacity: an admitted one waited up to 1.2 s, against 0.6 s.

| step | result |
| --- | --- |
| A budget of 250, 300, 400 or 550 ms above the lowest latency | 678, 712, 765 and 464/s of 2,000. Larger updates amortize the pacer's interval, until one blocks the leader for long enough to lose the lead |
| Computing the rates every 200 ms, at any event | After a long execution it ran before the waiting deliveries were counted. The first burst waited 3.8 s. Computing them just before each update gave 1.9 s |
| Averaging the arrivals over 400 ms | At the start of a burst no source seemed to exceed its share. The first limit now uses the latest interval |
| Not pacing an update that is full of credits | Worse. The leader then executed ahead of the deliveries' signature checks, which hid a backlog from the rate |
| Letting two more updates follow one that fills the window | 513 against 393/s of 600 beside slow syncs, and 717 against 674 of 2,000 |
| Keeping a rate for 5 s after its sender's lead; ending it at once | The first left a new leader idle. With the second each new leader began with an update of over a second, and was replaced: 123/s of 1,000. It now lasts 1 s, and the rate falls to 0 when the next update would block the leader for 300 ms |
| Always trying a decrease first | A sustainable load beside slow syncs or pauses was limited for 3 to 4 s, with waits of 2.8 s. Waiting 3 s before it only postponed that. Raising the budget at once if the window has room gave 0.8 s |
| Resetting the budget at each decrease | A constant delay of 700 ms left 62% of the capacity in the unit test. It now falls by 15% each time, which leaves over 80% |
| Refusing at a source what would wait for over half a second at the present rate | One low rate refused everything, and one client could fill the queue. The source now refuses a client whose oldest debit has waited that long, and serves the clients in turn |
| Refusing a split whose second destination had no token | Its own waiters took every token, so a split to two limited destinations rarely passed. It may now borrow one burst |

## Changed tests

- `CommitWindowTest` allowed a saturated quorum a delay of 300 ms, and now allows 450; it measures 431. That is a cost of the larger budget. A target of 190 ms meets the old limit, but completes 584 instead of 709/s of 800,
  and 326 instead of 437/s of 450 beside a paused member, with waits of 5.5 instead of 1.5 s. A target of 220 ms gives 320 ms, 637/s and 361/s.
- `CommitWindowTest` also has three looser checks of the size, which pinned the old rule: 102 became 100 to 150, and the upper bounds of 1,024 and 600 are gone.
- `ChannelRateTest` expects 15 of 20 refusals under a rate of 0, where a pause gave 16: one more debit passes while the others wait.
- `OverloadScenariosTest.backlogOfEveryOtherLedgerDeposesNobody` failed once updates could overlap a full window, and was given more ledgers. That hid a regression: with 22 ledgers the members accused the one whose syncs take 1.6 s.
  The test is as it was, and nothing overlaps a minimal window or follows a commit of over 1 s. With 22 ledgers and entries of 10 to 17 ms, a `MISSING_VOTES` accusation still occurs, and none without any overlap.
  Removing the overlap would cost 12% at 2,000/s, and 18% beside a member at half speed.
- Four limits of the new `HotDestinationTest` were raised to 1.5 s after results of 1.0 to 1.26 s, which a review rejected. They are back at 1 and 1.1 s, and pass since the later changes to the window and the pacer.

## Real processes

`benchmarks/measure hot-destination` on 32 cores, in three alternating pairs of 22cc4dc4 and `8391f0af`. The latter has [session keys](session-keys.md) and other changes too, so the gain is not this one's alone.
After 24 s of warm-up up to 26,000/s, each rate lasted 5 or 6 s.

| measure | 22cc4dc4 | `8391f0af` |
| --- | --- | --- |
| Highest completed rate with every ledger's p99 within 1 s, in steps of 26,000, 36,000 and 42,000/s | 25,819; 25,798; 25,728 | 33,463; 35,424; 25,910 |
| The worst ledger's p99 at 36,000/s | 4.4; 7.2; 13.8 s | 0.95; 0.46; 2.9 s |
| Completed at 110,000/s offered | 41,216; 44,650; 44,946 | 47,214; 47,071; 46,550 |
| Of those, at the hot ledger | 13,043; 13,549; 17,351 | 20,991; 20,687; 20,421 |
| p99 of transfers that avoid the hot ledger, at 48,000/s | 10.7; 5.2; 6.4 s | 10.5; 13.8; 14.5 s |
| p99 of reads there | 573; 737; 700 ms | 1,188; 1,163; 1,057 ms |

The steps are too coarse to confirm the median ratio of 1.30. The hot ledger now keeps its offered share of 44% at every rate, so it no longer limits the network.
The busiest thread is the core thread of the largest source's leader, which runs 74 to 82% of the time and waits for a core for 10 to 18%, with about 26 of 32 cores busy.
Transfers that avoid the hot ledger are slower under this overload than before, presumably because they share their sources' queues with those that the pauses used to refuse.

## The SDK

A refused call backed off in proportion to all waiting calls, up to half a block, although its window already bounds the attempts. It now waits 20 to 500 ms.
A destination's window doubled per round trip after every refusal, which suits an outage but gets half of the calls refused under a rate. All windows now do so only after a round without any answer.

## Signature checks of deliveries

A leader checked 32 deliveries at a time, and each batch needs a turn of the core thread. With 700 sources and updates back to back, a round would take over 20 updates. A batch now has 32 per core, up to 256. This is from reading the code, and was not measured by itself.

## What a dishonest node gains

Nothing new. A leader's false rate has the floor that its pause had, and members ignore it ([j30](bugs/j30-false-overload.md)). A source that ignores its rate lowers the others', as it caused their pauses before.
