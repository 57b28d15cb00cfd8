# Commit speed on separate machines

## Problem

The headline is the 99th percentile of `peak.json` on 400 one-core machines, 40 ms apart. A ledger there sees about a
hundred entries a second, so an update holds two to five of them and its fixed cost decides
([roofline](roofline.md)).

## Method

Tuning used 46 operators (44 one-core and 2 two-core virtual machines) at 2,300 transfers/s, which is the peak's rate per
operator. Every run passed the promise checker. Each row is a single run, the machines differ in speed by up to a factor
of two, and several rows change more than one thing, so only large differences mean anything. The baseline's locked path
was never run on separate machines.

| # | change | p50 ms | p99 ms | median machine busy |
| --- | --- | --- | --- | --- |
| 1 | Unanimous path in two rounds with 3 designated co-signers (`3423b8a`), default JVM, interval at least 20% of the commit latency | 300 | 2,214 | 61% |
| 2 | The same processes again, warm | 263 | 1,110 | 59% |
| 3 | C1 only; the interval reacts a quarter as much to queueing | 343 | 2,206 | 76% |
| 4 | One-round certificate (`4d7e368`); fallback after 150 ms, not 30; interval 50%; larger heap | 218 | 597 | 59% |
| 5 | The same processes again | 212 | 858 | 60% |
| 6 | Interval 110%, and doubled on the locked path; small pre-touched young generation; ZGC in the load generator | 221 | 347 | 46% |

Then 400 operators at 20,000/s:

| # | change | p50 ms | p99 ms |
| --- | --- | --- | --- |
| 7 | Interval 100%; deliveries checked in batches on all cores; peers dialed at start; spare client connections; TCP keepalive | 223 | 483 |
| 8 | [Delivery tags](delivery-macs.md); cached operator keys; interval 55% plus all queueing delay; fairer core loop | 210 | 322 |
| 9 | `d92fa53`; the busiest operators on the machines that measured fastest | 204 | 304 |
| 10 | `a147ef7`, with [socket threads and a parallel collector](#the-busiest-node) on large machines; other machines, assigned by ledger size; one operator on 30 quorums; 60 s | 224 | 456 |
| 11 | `04dc545`; operators placed [by expected load](placement.md) on machines ranked by `openssl speed`; 8 verifying threads per shard in place of 2; one shard's figures | 216 | 338 |

Row 10 is worse at the same server CPU per transfer, 6.8 ms. It changes too much to name one cause. The median one-core
machine was 56% busy in place of 46%, a few lost up to 19% to steal time, and the worst ledger and most unanimity timeouts
belonged to the same few operators. The assignment also forgot that one wallet receives 6.6% of all credits, so its
operator had 2 cores, no optimizing compiler, and 80% load. After the 60,000/s phase that ledger was the slowest, and the p99
was still 9 s after 20 s. The machine budget did not allow a repeat, and ended before that run's history check did: each
of ten shards reads every history that it touched, about three minutes for a fifth of the wallets. See [final-check.md](final-check.md) and [placement.md](placement.md).

Row 10's later phases had a p99 of 331 and 359 ms without added delay, 1,550 ms at 40,000/s, and 12,272 ms at 60,000/s,
of which 53,796/s completed. Its clients measured outages of 3.6 to 3.7 blocks for five machines that lost power and stayed
down, 0.7 for the equivocator, and 2.6 to 7.6 for 31 vanished operators. The five stayed down because the lab had not synced
their configuration files.

### Row 11

Two mistakes limit this run, and the machine budget allowed no repeat.

- The machines were released before we noticed that the shard reports had not been copied. What remains is each shard's
  verdict, shard 0's printed table, and the servers' logs, host reports and CPU counters. The final check took 85 s.
- Each shard had one arrival thread, which fell behind at about 5,800 transfers a second while the shard used 3.6 of its 8
  cores. On loopback with 6 ledgers one thread sustains 7,500 with a lag of 5 ms, and four with 0.7 ms, so a rehearsal
  would not have shown it. Shards now have four. Rows 7 to 10 had one too, and only two threads for verifying answers, so
  row 10's figures above 20,000/s may also measure the generator.

| one-core machines, percent | median | 90th percentile | 99th | worst |
| --- | --- | --- | --- | --- |
| busy at 40 ms | 57 | 69 | 76 | 79 |
| steal time at 40 ms | 2 | 6 | 10 | 19 |
| busy without added delay | 67 | 76 | 79 | 83 |
| busy at about 46,000/s | 65 | 77 | 80 | 82 |

The seven largest machines were 24 to 37% busy at 20,000/s, so placement was no longer the limit. A transfer cost 6.8 ms of
server CPU, and 8.3 ms without added delay. The 120 s had 224 unanimity timeouts and 38 syncs over 100 ms. Ninety of the
timeouts named one of two members, whose machines lost 19% and 13% to steal time. A transfer passes 12 machines, so each
machine sees about 3% of all transfers, and the worst one or two decide the 99th percentile. The speed test at the start did
not predict steal time. The generator's own lag was 18 ms at the 99th percentile.

With 20 operators at the same rate per operator, the p99 of consecutive phases was 266, 240 and 237 ms, and 482 ms at three
times that rate. That run, a power loss included, passed the merged check.

### The optimizing compiler at the lowest priority

One-core machines are half idle, so C2 at `nice` 19 might cost nothing. Both runs have those 20 operators and passed.

| nodes with C2 | p50 ms by phase | p99 ms by phase | server cores by phase |
| --- | --- | --- | --- |
| none, one host unreported | 202, 197, 195 | 266, 240, 237 | 6.5, 6.2, 6.3 |
| all | 201, 196, 192, 194 | 262, 242, 357, 339 | 7.6, 6.7, 5.8, 6.0 |
| every second | 203, 196, 195, 192 | 263, 248, 317, 235 | 8.2, 6.8, 6.2, 6.1 |

It gains about a tenth of the CPU after two minutes and nothing in the tail, so it was dropped. The bad phases each hold a
pause of 100 to 290 ms on one or two machines. We guessed full collections, but the last run logged none: young collections
took 5 to 8 ms at the median, and only one safepoint exceeded 50 ms. So those pauses come from outside the JVM.

The current figures are in [docs/performance.md](../docs/performance.md).

## What the remaining gaps consist of

| row | gap | tried against it |
| --- | --- | --- |
| Headline, concentration | 140 ms of network; about 65 ms of pacing and processing in the median; a tail from the slowest member of each quorum, since the unanimous path waits for all five | Rows 1 to 11, and C2 at low priority. A shorter interval (row 3) and a quicker fallback both made the tail worse. |
| No added delay | The pacer spends the freed time on more updates, which takes the median machine from 56% to 68% busy, and then queueing sets the interval. 50 ms needs an update every 10 ms on each of a node's six ledgers, at 1.4 to 1.9 ms each plus as much in the kernel and tunnel: about two cores. | The one-round certificate, which cut packets to a third. Nothing else fits in one core. |
| 60,000/s | Not established, because the generator saturated first. In row 10 the largest ledger was the slowest. | Socket threads, the parallel collector, delivery tags |

## What was learned

**The unit costs were too low by a factor of two to three.** On these machines a signature check took about 90 µs, and a
replica's whole handling of one small update 1.4 to 1.9 ms. The profile is flat, with signature checks at 18% and the
sync at 14% of the process, which points to cold caches after each wake-up. The kernel and the tunnel take as much again
as the node. So CPU follows the number of updates, and row 3's guess that shorter intervals would pay was wrong.

**A quick fallback fed on itself.** With a 30 ms timeout, any pause sent a ledger to the locked path, which triples its
packets and so caused more pauses: in row 3 a replica sent 5.2 messages per update where the unanimous path needs 3.3.
The timeout is now at least 150 ms, the locked path halves the update rate, and a closed connection skips the timeout.

**Co-signatures add nothing on the unanimous path.** A member co-signed once every member had prevoted, so its signature
only said that the five prevotes exist. The five prevotes say that themselves. They are now the certificate: two network
trips per update instead of three, and 10 packets instead of 20, or 30 with all-to-all votes. A transfer takes 7 trips,
140 ms. Safety is that of the unanimous case in `tools/check_commit_rule.py`: every honest member holds the update
durably, so every base contains it, even if the operator hides the certificate. One round with 4 of 5 stays unsafe. The
price is 5 signatures per certificate instead of 3, which delivery tags recover at the members.

**Shared checks.** A majority always has an honest member, so on the unanimous path only a majority checks each wallet
signature: 4 checks instead of 6 with 5 members, 3 instead of 4 with 3. This was counted, not timed by itself.

**The JVM.** With default flags the optimizing compiler took 18% of a one-core machine for minutes, and code cache growth
caused full collections of 70 to 180 ms. A 192 MiB young generation paused for 30 to 200 ms; 48 MiB, pre-touched, for
about 15 ms. A load generator with a 6 GiB initial ZGC heap missed its start, because these machines fault pages in slowly.

**Overload deposed an honest operator** in row 7. The likely cause, not confirmed by a trace: its delivery checks queued
behind the sockets while every member sent it another copy. Copies now wait for the first to be checked, members'
forwards go first, and queued events get twice the time that the sockets took. It did not recur in row 8.

**A cascade overloaded the survivors.** The first `cascade-takeovers.json` had 44 accusations of censorship, and several
ledgers changed epoch two or three times. Newcomers backfilled at full speed, members relayed backlogs to dead
operators, and each retry to a frozen destination cost a signature check. With those three fixed there were no such
accusations: 31 takeovers, and blameless freezes of the 20 ledgers that had lost two members.

## The busiest node

The largest ledger's core thread was 68% busy in row 8, and the concentrated and 60,000/s runs triple its load. These are
single 25 s profiles of an operator on 5 cores that debits 2,000 and credits 2,000 transfers a second, with 31 peers, on a
busy machine. The signature checks are the same in each run, so their time shows the noise.

| collector | peer sockets | core thread busy | verifier threads | collection |
| --- | --- | --- | --- | --- |
| serial | core thread | 38% | 26% | paused 6% of the time |
| ZGC, two runs | one thread | 41%, 36% | 25%, 23% | concurrent |
| parallel | core thread | 40% | 24% | median pause 3 ms |
| **parallel** | **one thread** | 32% | 22% | median pause 2 ms |

The socket thread takes a fifth of the core thread's work, and adds about as much in total as it moves. So only machines
with four or more cores get it. ZGC was the wrong guess: the state machine ran about a fifth slower, which undid that
gain. What remains on the core thread is flat: history pages 16%, proposing 16%, encoding 13%, small batches of signatures
5%, and waking verifier threads 4%.

The first version set socket options on the core thread, and a peer that closed at once crashed the node.
`PeerTransportTest` found that, and now runs with and without the threads.

## Not built

| option | why not |
| --- | --- |
| Votes relayed by the operator | On the unanimous path the one-round certificate has fewer trips and fewer packets. It may still suit the locked path. |
| Signatures sent straight to the destination | Saves one of 7 trips, at five times the delivery packets, on machines that are short of packets. |
| One signature over all of a node's ledgers | Signing is 2% of the profile. |
| All operators proposing on one time grid | Would share wake-ups and remove the second wait, but only with synchronized clocks and equal round trips. |
| Rotating out a member that is merely slow | It would remove the machines that set the tail, but let an operator shed honest members. Not analysed further. |
| HTTP on other threads | 3% of the busiest core thread, because clients batch. |
