# The path of a call through a node

## Problem

A leader's core thread decoded every request, hashed it, kept the books of its admission, and encoded all but the smallest answers.
One ledger at 100,000 transfers/s leaves that thread 10 µs per transfer, and execution needs most of them.

## Design

```
API loop:   HttpListener -> WalletApi -> CallAdmission ------------------------------> encoding -> socket
                                              | Mailbox                       Mailbox ^
core loop:                               CallDispatcher -> ReadAuthorizer -> CallHandler -> RequestQueue
                                                                                | ^
verifier threads:                                                      hashing and signature check
```

On a node with `peer_threads` 0 both loops are one, and a mailbox is a direct call.

| decision | reason |
| --- | --- |
| Admission precedes the signature check, on the core thread. | Checking at arrival would save one trip through that thread. But under overload, on a member that redirects, and during a destination's freeze, most checks would be wasted. Not built. |
| The scheduler stays on the core loop. | It shares that thread's time, which only that thread can measure. The API loop shares its own time in a `FairQueue`. |
| A mailbox is posted when the event ends, not the turn. | The answers of a certificate do not wait for the next update's execution. |
| The core loop encodes what exceeds 8,192 waiting items, and every answer without a small bound. | Otherwise a flood of large JSON pages would queue seconds of work before other clients' answers. This needs no pause and no wake-up. |
| `/health`, `/metrics` and the like pass the scheduler. | They read the node, and a hung core thread must still fail a health check. |
| `verifySignatures` takes signed values, not digests. | The verifier threads hash them, for leaders and members. A slice extends over a repeated signature, so that two threads seldom check one batch. |
| A credential's fingerprint is one salted SHA-256, on the API loop. | It was two hashes and an HMAC, 3% of the core thread under a read per transfer. |
| `PageBuilder` reads stored entries in the background, from 4 cores on. | See below. A background view may still hold results that a rollback removed, so a sync precedes the first load after a removal, and a removal during a load fails the page. |

`DenialCheck` is the one linearizable read before `not_found` and `unauthorized`, for `ReadBarrier`, `SubmissionHandler` and `ReadAuthorizer`.
The simulator passes calls with a credential through `ReadAuthorizer`. Its random wallets send none yet, so only `ReadAuthorizationScenariosTest` does.

## Measurements

**API loop and hashing on the verifiers.** Five nodes and the generator shared four cores of a busy machine, with `-XX:ActiveProcessorCount=10`.
Ledger 0 sent 4,000 transfers/s. Updates are small at that rate, so all costs are about twice those at saturation. The runs alternated, and passed the promise check.

| µs per transfer | before | after |
| --- | --- | --- |
| Leader's core thread | (31.7); 48.2; 48.3 | 42.5; 42.2; 42.7 |
| Share of it in the path of calls, without id lookups | 26%; 23%; 25% | 15%; 16%; 16% |
| Leader's socket and API threads | (16.3); 29.8; 29.4 | 33.7; 34.2; 33.2 |
| All servers | (593); 763; 770 | 757; 741; 765 |

The run in parentheses was draining a backlog in large updates, at 5,100/s. So the core thread saves an eighth, and the total is unchanged within the noise:
three signature checks are most of a transfer's variable cost. Allocation was not measured.

**History pages in the background.** Four nodes on the same cores, with 2,500 transfers and reads a second, in alternating runs.

| | before | after |
| --- | --- | --- |
| Pages' share of the leader's core thread | 14.8%; 11.3%; 12.1% | 6.8%; 6.5%; 6.2% |
| Their CPU in ms, background included | 357; 333; 363 | 387; 408; 397 |
| Leader's core thread, µs per transfer | 119; 138; 142 | 126; 137; 138 |
| p99 in ms | 353; 141; 172 | 133; 127; 130 |

The thread's total did not fall measurably, probably because a free thread proposes more and smaller updates. Pages cost an eighth more in total, and a third more in one overloaded run,
probably because a task shares no block cache with the next. So small machines do not do it. Its effect on a saturated rate was not measured.

## What failed

- **A `max_pending_calls` that grows with the cores**, up to 131,072 (452eeb5b, reverted). One gateway may have a third of it in submissions, 10,900 by default, which at
  100,000/s is a commit latency of 109 ms. But a client's two thirds then exceeded the ledger's own limit of 65,536, which has no shares, and the flood test's watches met no limit.
  A larger default needs a capacity of its own for submissions.
- Of 100 seeds with four-core nodes, 890018 failed: the final check's single read met a rollback, and got a retryable answer. Random seeds use one core, so they never load in the background.

## Next steps

1. One `FairQueue` now serves exchanges, peers, handshakes, pages and admission. A submission can still wait in it at the listener, in `CallScheduler`, in `heldCalls`, in `FairAdmission`, in `unverified`, at the verifier and in `RequestQueue`.
   `heldCalls` and `FairAdmission` could become one queue in `CallGate`, if it keeps both deadlines.
2. What is left on the core thread: the id lookup (5% of it), the scheduler and gate, the table of waiters, result paths, and the index lookups of history pages.
3. `ArchiveFiles.getPath` formats a name for every read, which is 9% of a stored entry's cost.
4. No test makes a rollback meet a background load, because the simulator's background view never lags.
