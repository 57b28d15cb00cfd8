# Review of the new storage, driver, timers and admission

An independent review of what changed in `replication` and `server/storage` since release 0.2. It was mostly a reading. It found no way
to lose or misread committed data, and three defects of liveness and blame. Each has a simulator test that failed before its fix.

## Findings

| finding | cause | fix | test |
| --- | --- | --- | --- |
| Two members of five made honest members accuse an honest operator of censorship | The check compared the member's head with the operator's. The attackers omit an escalation for half a block, leave one update uncommitted, yield to the operator and withhold their suffixes. Their own update then counted as the operator's omission. | Only an update that the operator signed counts. | `FramedOperatorTest` |
| The same, by releasing the suffixes late | An operator acknowledges heartbeats before its view starts, but discards forwarded calls. Its first update lacked the work. | The check begins with the operator's first update in its view, and the member forwards the work again then. | `FramedOperatorTest` |
| A leader could block all payments to its ledger, and no timer ran | It sent `ChannelPause` to the sources' members too, which then refused every escalation. | Only a source's leader obeys a pause. | `ChannelPauseTest` |

Both framing attacks first raise the failover timeout to 6.4 s, by passing the lead between the two members. One honest accuser
completes their majority, which seizes the stake.

Another option for the second finding was a leader that queues forwarded calls before its view starts. It was not built: the queue of a
view that never starts would need its own bound, and a leader also discards calls while it waits for its restart handshake.

## The tests of the previous review can fail

| fix that was removed | tests that then failed |
| --- | --- |
| Only proven updates execute at a certified height | `ForkReplayReloadTest.forkAtACertifiedHeightIsNeverExecuted`; both of `ForkReplayStarvationTest`, once any proposer is also accepted |
| Overdue work ends in a stall | The two credit cases of `WithheldSuffixTest`; its deposition case once the handover's timer is also removed |
| The timer runs whatever the member's head is | `TickPhaseCensorshipTest` |
| An inherited suffix restricts nothing | `FalseNewViewStallTest` |
| The silence timer is stored | `restartsOfMembersDoNotPostponeAVacancy` |

These were two runs, each with four removals. Of the older simulator tests, none has a looser bound or a weaker assertion.
`epochsThatCommitNothingDoNotAddUpToCensorship` runs for 10 blocks instead of 15, and still requires two freezes.

## Read and found sound

- **Log.** A torn first record beside its successor, a torn tail followed by a new segment, old records in a recycled file, a kill
  before a sync, and a crash between the flush and the file's reuse. A reader checks for retirement after it has read.
- **Archive.** Values are synced before their pointers, in one batch with the sequence number. No process appends to a file that a
  checkpoint shares. The migration resumes, and a new store's migration record is atomic with its genesis.
- **Index.** `indexedHeight` stays below every entry that only memory holds, through rollbacks, snapshots and backfill. Candidates are
  compared with the stored result, so a rollback's entries are harmless. Genesis stores no run, so it fixes no public seed.
- **Driver.** Each change of the log or the rules ends in `finishEvent`, within one batch of writes. Proposals, votes, reports and
  fetched updates leave after a sync. `countCommitted` accepts only headers that link to a proof.
- **Admission.** Every path releases its permit or its count, and the queues are bounded.

## What remains

- A member that claims a queue keeps a distant leader from yielding. Not tested.
- No test of this review cut the power of a real disk.

## Review of the fixes and the late changes

A third review read the fixes above, those of the review of format 3, the changes that the simulator's CPU model prompted, and the
index's caches. It confirmed three defects. Each test failed before its fix.

| finding | cause | fix | test |
| --- | --- | --- | --- |
| Three members of seven had an honest operator's stake seized, without any network fault | The leader kept all members' forwarded nonces in one set of 2,048. The attackers delay their votes for 0.9 blocks, so the operator cannot propose, and fill that set. It drops an honest member's read, proposes 12 updates without it once the votes arrive, and is blocked again until the read is overdue. Forwarded requests had no bound, and by reading could fill an update in the same way. | 256 requests and 256 nonces per member, least recently forwarded out first. All fit in one update. | `ForwardFloodTest`, `ForwardedItemsTest` |
| An operator and one member stopped the ledger's chain height, and no timer ran | Members append an inherited update of any age. Each leader proposes stale updates and yields to the other, whose view inherits them. The ledger stayed at chain height 2 while the chain reached 13. By reading, it then books no deposit, and once it lags by enough, members refuse every escalation as `EXPIRY_TOO_FAR`. | While only stale updates commit, a current one is priority work. The views then go in order to an honest leader. | `LeadPassingTest` |
| Two participants changed the view 200 times in 4 s, each time with an announcement to all operators | Members granted every yield. | After a burst of 5 views, one yield per failover timeout. | `LeadPassingTest` |

A bound on an inherited update's age was the other option for the second finding. It was not built: members' bounds differ, and one
member's refusal of an inherited update is what had stalled a quorum of 3. With the fixes, seeds 1 to 600 pass.

**Read and found sound**, which is no proof:

- **Censorship check.** A censor that keeps it suspended, or claims a false head, keeps its stake but not the lead: the progress timer
  does not depend on the check. A restart of the operator suspends it. Both SDKs escalate after `DESTINATION_UNAVAILABLE`.
- **Denials.** Each rollback and snapshot fails the waiting calls, so a denial's height names the update that executed its nonce.
- **Yielding the thread.** Every exhausted slice schedules its continuation, and a lagging member judges the operator only by its own log.
- **Doubled timeout.** A false claim of a queue reaches no more than the 8 timeouts that quick view changes already do.
- **Caches.** Filters, directory blocks and pages belong to immutable runs, and a process reuses no run id. Truncation clears the cached
  results, trees and header proofs, also for a snapshot. Open archive files only grow.
- **Chain.** Revalidation recomputes payout weights. A convicted operator's stake is never returned, so burning at the conviction misses none.

**Left open.**

| finding | why it stays |
| --- | --- |
| A false pause limits payments to the sender's ledger to the rate of escalations. | A leader has the same power over payments from its ledger, by answering `OVERLOADED`. A source cannot check the claim, and a limit on the share of paused time would also limit the protection of an overloaded ledger. |
| By reading, an operator and the last member in view order can also alternate by closing their connections, if that member claims the most cores. | Each view then costs a reconnection, and the timers run. Delaying that suspicion would slow the failover after a crash. |

## Fourth review

It read all of `replication`, `ledger`, `settlement` and `server/storage`, the read authorization, and the Java SDK's payment paths. Each
test failed before its fix.

| finding | cause | fix | test |
| --- | --- | --- | --- |
| Anyone could test whether a wallet has used an id | With a wrong `payment` credential, a node that does not lead answered `not_found` for a used id and `not_operator` for an unused one. The ids of batch rows, refunds and payment requests are derivable, so that showed whom a payroll paid, and who paid a request. The earlier test compared only a leader's answers. A backfilling node likewise answered a stranger's signature with `unauthorized` or `unavailable`. | A used id gets the answer of an unused one. | `ReadAuthorizationTest`, `CallScenariosTest` |
| A chain outage and a partition of 2 blocks had an honest operator's stake seized, with no Byzantine node | Without blocks, each node ends a credit's wait for headroom 2.5 intervals after it received the credit. The operator returned during the wait, so its members' waits ended first. | Work that only such a timer made due counts against the lead, and not against the stake. | `HeadroomContentionTest` |
| So did a lag behind the chain | An operator without access to the chain asks one peer per tick for blocks. With 41 nodes that claimed a higher height and sent none, it could not verify a source's new epoch, and lost its stake in 3 of 6 seeds. | Only an update at or above the member's chain height at the start of the check counts as an omission. | `LaggingOperatorTest`, `CensorshipCheckTest` |

The last two are one kind: the check proved that the operator had the work, but not that the work was due by the operator's own inputs.
A censor can use either excuse to keep its stake, as it could by acknowledging no heartbeat. It still loses the lead.

**Checkers.** The black-box checker's exemption of a refusal is sound. That of a dishonest majority's vacancy covered every cause, and now
covers only those that accusations have. The coalition's exemption for a source that it controls skips no check.

**Left open**, by reading and without a test unless stated:

| finding | why it stays |
| --- | --- |
| Registered keys that claim a higher chain height delay the relay of blocks by a tick each (tested). | It affects only a node that cannot reach the chain, and now costs the lead at most. A node that has just been drawn knows no peer that it could prefer. |
| An update that is just under half full can leave no room for a delivery near the largest size, and members count that as an omission. | It needs over 10 MiB of deliveries from colluding sources, and delayed votes so that no further update follows. |
| The answer for a used id takes longer than that for an unused one. | It reads the stored result. Equal times would need a fixed delay. |

## Fifth review

It read the fourth review's fixes, the changes for speed and liveness that followed, and the claims of batches. Each test failed before its fix.

| finding | cause | fix | test |
| --- | --- | --- | --- |
| A batch paid a row again after its address was edited | A statement of absence covers only earlier chain heights. Two dishonest members of five and one that lags can give it for a debit of the last blocks. The run then took that debit, which its history showed, for another batch's. | Neither SDK accepts an absence for an id that the history has. | `BatchEditTest`, `batches.test.ts` |

The same three members can still hide a rejected slot, which no history shows, and with it a debit below it that is not among the first slots. Excluding that needs an absence past the current block, so
each run would wait for a block, and none could pay while the chain is down.
