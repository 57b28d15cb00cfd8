# When load moves the lead

[A later rule](stalling-leader.md) handles a machine that loses time, and removed the trial of the successor.

## Problem

A leader yielded when its thread was 90% busy and a peer's at most 50%. Batching fills a thread at any rate, and a percentage says nothing about
a machine's size. On 400 uneven machines a two-core leader gave its ledger to a one-core member four seconds into the peak, and p99 went from
475 ms to 9 s. There were 64 leader changes before the first fault. Warm-up was reported as a load of 80%, and a recent yield as 100%.

## Options

p99 in ms on 40 machines, three runs each, before this change:

| policy | 4,000/s | 5,000/s | leader changes |
| --- | --- | --- | --- |
| Yield on a busy thread | 9,257; 3,244; 814 | 3,676; 1,533; 964 | 20; 24; 13 |
| Never yield | 859; 8,167; 1,391 | 6,951; 9,765; 2,968 | 0; 0; 2 |

Never yielding also leaves a large ledger on whichever machine a failover chose. So the lead moves, but only on evidence.

## Design

- **The signal is a queue that lasts 3 s.** Admission keeps a backlog in the clients, so a refusal counts as a queue too, but only while the
  leader's own thread is at least 60% busy. Otherwise its members are the limit, and they remain so under any leader.
- **The successor's spare capacity must be 1.25 times the leader's whole capacity.** Spare capacity is cores, times speed, times the share of the
  thread that other work leaves. Equal machines therefore never trade ledgers.
- **Speed counts as 1.5 at most.** Execution is timed by the wall clock, and a saturated one-core machine preempts its own executions for signature
  checks. Without the cap an equal machine would look twice as fast, which is the old fault again. This is reasoned, not measured.
- **A failover from the operator goes to the most cores.** Members agree on that without talking, because the count is static. It is only a
  claim, so later views go in order; otherwise two dishonest members could alternate.
- **The transfer is undone** if the successor queues too and commits under 10% more. Comparing delays alone would return the ledger to the small
  machine under any load that saturates both.

The thresholds were chosen by reasoning and checked in unit tests and overload seeds. None was tuned on real machines.

## What went wrong

The yield for long round trips remained, for a leader with a slow link. In overload seeds an idle leader saw long round trips because its *peers*
queued, and the lead moved five times in 25 s. That yield now needs a quorum without any queue.

A refusal first counted only from 85% busy. A simulated leader with a quarter of its members' speed then never yielded: its commit window kept it
between 67 and 90% busy while it refused 70% of the requests.

A rolling restart of 7 operators that share 8 cores, one every 9 s at 300 transfers/s, had a longest wait of 495 ms in one run.
