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

- A false pause still limits payments to the sender's ledger to the rate of escalations, and delays each until its wallet escalates.
- Two members can pass the lead between them without a limit on the rate. Each change is announced to all operators. Not tested.
- A member that claims a queue keeps a distant leader from yielding. Not tested.
- No test of this review cut the power of a real disk.
