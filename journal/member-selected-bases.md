# Members select and endorse a freeze's base

## Problem

The chain used to pick the base from whatever reports had arrived when a timer expired. That had two costs.

- Two liars beside two late members [voided a completed payment](bugs/liars-with-late-members.md).
- Reports that disagreed kept a ledger [frozen for 30 blocks](bugs/j27-disputed-freeze.md), although nothing was at risk.

The chain cannot execute updates, so it can neither include an update that only one member reports nor rule it out. Members can. Echoes and
acknowledged locks make their reports sufficient; this entry covers what a frozen member does with them.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Must an endorser hold the base? | Always fetch and execute; or only where no honest member has checked it | The second. A proof, or a majority's reports, includes an honest member that checked the update and holds it. With a minority dead every running member must endorse, so always fetching would put the slowest member's snapshot download into each freeze. The member still starts the fetch at once. |
| Where does it execute a conflicting selection? | On a copy of the state; or in its log | In its log. A copy costs the same reload, and needs a second path through the checks. The dropped updates go to their own table. |
| Which dropped updates stay? | Those dropped for a selection; or all uncommitted ones | All. A rollback to a decided base goes down to the last certificate, so it also drops ancestors of that base. If every holder did so with only the first rule, nobody would have them. They are deleted once the log has a certificate at their height, which needs no epoch logic. |
| How is a selection fetched? | By height, as other updates; or by hash | By hash. A holder may have dropped it, and a witness's lock has no header. The same fetcher gets a decided base. |
| An invalid delivery signature that a reporter accepted by its tag | Compare the messages with a fresh delivery; or have the source prove the certified header | The header. A fresh delivery can end at another message, and the source drops messages that were acknowledged. |
| May a frozen member append other updates? | No; or yes | Yes, because a verdict on an invalid update needs that. Not while the selection is missing from its log: each push would displace it and cost a reload. |
| When is a stall accused if too few members are heard? | After the activity timeout and a new block; or unless a block is overdue | The second. Waiting for a new block makes the reports miss it: by calculation, a fault 0.3 blocks before a block resumes after 3.3 blocks instead of 2.3. A chain that fails within a block of the members leaves the ledger frozen until it returns. |

A hash list carries no parent links, so a dishonest report can list updates that are no chain. A report supports a child only if it lists the parent, and the fetcher
stops at the first header whose parent differs. The honest majority's reports then exclude it.

Selection stops at nothing but omissions, so a dishonest report can list a child of a committed handover. The fetcher never drops updates of a later epoch for it.

### Why a header suffices for a proven or majority-reported update

The design has every endorser execute the selection. A reader asked whether skipping that admits an invalid base. It does not, with a dishonest minority:

| The update has | An honest member has executed it and checked every signature, because |
| --- | --- |
| A lock, or a certificate of co-signatures | It voted, and a vote waits for all checks of the update and its ancestors |
| A certificate of prevotes | All executed it, and each signature is in the shares of a majority |
| A majority's reports | It completes its deferred checks before it reports, and repeats them after a restart |

The third row is the delicate one, since honest members do prevote a forged debit that is outside their shares. `SelectionFetchTest.prevotedForgedDebitIsNeitherReportedNorEndorsed` scripts that:
their reports omit it, and the operator is convicted. Executing again would find no more fraud, because the skipped updates are the valid ones.

## What went wrong on the way

- **An endorser could sign a fork that voided a commit.** It tested only that its log held the selection's head, and left the links to the fetcher, which fetches nothing that the log holds.
  An equivocating leader gives one honest member two updates of a fork, commits the other branch by a lock, and hides the certificate. Two liars then report that lock, followed by the fork's head.
  The member endorsed that head, which with the liars is a majority. The model has linked hashes, and random liars never list a foreign hash after a real proof, so both missed it;
  it was found by reading for the question above. The endorser now needs every selected update in its log: `SelectionFetchTest.heldForkIsNotEndorsedAsTheChildOfALock`.
- **Newcomers accused too early.** A newcomer without a snapshot has no certificate, and used the shortest first-commit timeout. Two of them were a majority of 3, and restarted
  their own downloads for good. The shorter freeze changed a test's draws, which exposed it. They now take the epoch from the chain's start.
- **The wait for a non-reporter's removal was too broad.** A restart of all participants beside one dead member paused for over 5 blocks instead of about 2. The chain now waits only
  after a lock without a certificate, which is what unwritable witnesses leave.
- **The first version missed the limit of 3 blocks,** with 3.1 on real processes. It timed 7 ticks from the last certificate, which can arrive a tick after the fault, and checked once a tick.
  It now counts 6 ticks from that certificate and checks at each poll, so the 7 ticks of missing heartbeats decide.
- **A dishonest majority made honest members reload in every tick,** by certifying one update and selecting another. The fetcher now yields to a certificate.
- **Members that block their thread for over a block lose their seats,** as paused ones do. A [slow reload](bugs/j33-reload-blocks-node.md) can cause that.

## Measurements

Real processes on 8 cores of one shared machine, with 10 s blocks, quorums of 5 and a round trip of 20 ms. Each row is one run, and no transfer expired in any.

| Fault | Before, in blocks | Outage, in blocks |
| --- | --- | --- |
| An equivocation beside a withheld report; 12 operators, 400 transfers/s | 30.2 | 0.9 |
| Two members killed; 16 operators, 300 transfers/s; the first version of the stall timer | 5.2 | 3.1 |
| The same, with the final timer | | 1.9 |
| The same, 1.9 s later, so that the reports just miss a block | | 3.0 (29.8 s) |

The earlier figures come from runs of release 0.3.0, and were not repeated. The last row is about the worst case, and has almost no margin to 3 blocks: a larger state adds its download.

## Costs

- A quorum that loses most of its disks used to recover by itself, from every participant and every replaced store, while nobody lied. It now waits for `declare-lost`. A member cannot
  declare itself: two liars with intact reports, beside three honest members that lost their disks, would choose the base.

### A member that backfills

It [cannot endorse](bugs/payments-wait-for-backfilling-majority.md) an update whose id it cannot check, unless a majority reports it. With 3 members, one dead and one backfilling, a single payment request in flight froze the ledger for the whole backfill.

| Option | Outcome |
| --- | --- |
| Endorse it from the snapshot | One dishonest reporter and a dishonest proposer apply an id twice. The state holds only recent ids. |
| Endorse its parent, since the member knows that it never prevoted | Safe for that member, but the reporter cannot follow: a liar would say the same after the dead member had completed a unanimous commit. |
| Withhold the echo | Only half of the seats wait for it. |
| **Vote instead of prevoting while another member has a gap** | Chosen. Reports list only prevotes, and a lock proves itself. It costs the locked path for updates with such ids, during backfills only. |

The first version voted on that update alone. The prevote on its child then reported both, so the locked path now lasts until a proof covers it.
`BackfillingMembersTest` closes the freeze within 3 blocks for 3, 5 and 7 members while the backfill stays blocked; before, it was still open after 30.

### Why an intact operator does not replace `--force`

If every member has lost its disk and the operator has not, the operator adds its certificate after the declaration, and no salvage is needed. The declaration still needs `--force`, because the chain cannot know that nothing is lost.
The operator holds every commit only if it led throughout. A failover needs neither the operator nor the chain, and only the members store it.
`NecessaryWaitTest.declarationOfEveryMemberNeedsForceBesideAnIntactOperator` has two runs with equal reports, in one of which the operator lacks a completed payment.
Counting the operator as a survivor would need each failover on the chain, or acknowledged by the operator, before its first commit. The first costs a block per failover, and the second fails when failover is needed.

## Tests

`BaseSelectorTest` checks the selection against random forks and lies. `SilentMinorityTest`, `SelectionFetchTest` and `ReportSuppressionTest` script the freezes. In random seeds,
liars send truncated and double reports and a different endorsement to each member, and `Durability` checks every honest endorsement, not only the one that the chain takes.

## Independent review

| Claim | Verdict, by reading |
| --- | --- |
| A header suffices | Holds. A report supports an update only along the selected path, so a majority includes an honest report whose hashes are linked and checked. |
| An intact operator does not replace `--force` | Holds. The operator stores nothing of a failover. |
| Voting during a backfill is safe | Holds. A certificate of prevotes counts no vote, and a vote waits for every check. A false claim to backfill forces the locked path, as any member's vote can. |
| The endorser's test of the whole selection has no sibling | None was found. The fetcher drops an update only for a selected one whose parent is in the log, and skips checks only at or below the proven update. The chain's own selection extends a proof only by what an honest report lists. An endorsement of a later epoch's update finds no header. |

Random liars now report the recipient's own head after the highest proof. Each row ran one attack alone, on random topologies with 5 or 7 members:

| Attack | Failed runs with the earlier test of the head alone | With the fix |
| --- | --- | --- |
| An equivocation, with spliced reports in half of the runs | 1 of 410 | Not run alone |
| `RandomAttacks.spliceFork`, which also hides the certificate and cuts the operator off from the first co-signer | 38 of 410 | 0 of 815 |

Few random seeds draw that attack, so `RandomSeedsTest.splicedForkIsNeverEndorsed` runs it alone.
