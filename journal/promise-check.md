# The promise check

## Problem

The simulator and the workload runner were written beside the system, and share its encoder, its verifier and its
authors' reading of the rules. A mistake in any of those passes both. The check therefore had to start from the public
pages, and look at the code only afterwards.

## The checker

| Choice | Options | Why |
| --- | --- | --- |
| Encoder | Hand-written per record; generated; parsed from `docs/schema.md` at run time | The last is 100 lines, and a wrong page fails every signature. It verified its first block and receipt unchanged. |
| Funding | The lab's genesis wallets; deposits from the operators' chain accounts | The genesis keys' derivation is undocumented. Deposits also exercise the vault. |
| Fault schedule | One file drawn in advance; one `host` command per round | Quorums change within a round or two, so a fixed schedule can neither hit a quorum nor stay within the fault model. A round costs 4 s of JVM start. |
| Linearizability | A general search; positions | Each answer proves its height and sequence, so a sort by time decides it. |
| A "live" ledger for P2 | Any header with that chain height; a nonce read answered within half a block | A paused quorum certifies several blocks' headers in a burst, which would count as live. |
| Voided certificates | Refuse them as a client does; record them | A client's refusal hides exactly the loss that P1 forbids. |

Wrong guesses:

- The first flood test passed on the vulnerable server, because its client retried through the refusals. It now makes
  single exchanges.
- One run reported P4: "the idle wallets of ledger 3 hold 1, expected 0". The checker listed a ledger's operators and
  then read their wallets, so a takeover in between added a wallet that it never read. That run kept no record, so this
  cause is inferred. The checker now requires one epoch across those reads, the comparison is as exact as before, and
  tests keep their record on a violation.

## Runs

Each had 12 operators and 3 s blocks, on a busy shared machine. None violated a promise. All but the first ended with a clean
audit. Seed 242767039 ran with `peer_threads` set to 2.

| Commit | Seed | Minutes | Rounds | Requests | Takeovers | Slowest recovery (blocks) | Largest RSS (MiB) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5bc2c6d | 550523835 | 25 | 58 | 67,478 | 620 | 14 | 325 |
| acc9da7 | 84558324 | 22 | 50 | 102,663 | 540 | 13 | 486 |
| 2cbee2c | 326421757 | 7 | 20 | 34,797 | 143 | 21 | 243 |
| cc51054 | 326421757 | 25 | 40 | 67,832 | 313 | 14 | 202 |
| b2fd8d4 | 729289425 | 28 | 69 | 76,192 | 785 | 13 | 275 |
| a147ef7 | 242767039 | 20 | 41 | 54,391 | 446 | 17 | 212 |
| 9642d1f | 220566550 | 45 | 91 | 122,011 | 1,284 | 13 | 925 ([the chain's garbage](#memory)) |
| 232cfa5 | 599794482 | 60 | 135 | 161,698 | 2,346 | 14 | 297 |

Recovery counts from the end of a round's faults until every ledger with wallets saves a read.

The last run is the soak of the final server code. Its four recoveries of over 10 blocks each followed a rolled-back or
corrupted disk beside another fault, which fits the long report window. Latency includes the faults, and did not drift.
Memory and disk use rose throughout, and the run does not show where memory levels off: no node stayed up for 14 minutes.
RSS is measured after each round; a sample every 30 s once saw 313 MiB, for the chain 42 s after a restart.

| Quarter of the rounds | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Median of the rounds' p50 (ms) | 19 | 30 | 21 | 15 |
| Median of the rounds' p99 (s) | 10.0 | 12.1 | 9.3 | 8.0 |
| Largest p99 (s) | 45.4 | 46.9 | 39.9 | 21.2 |
| Largest RSS (MiB) | 185 | 231 | 248 | 297 |
| Largest disk use (MiB) | 115 | 216 | 310 | 587 |

### Slow recoveries

The logs of the 21-block recovery, a `rollback_disk` round, were gone, and the same seed took 2 blocks in that round.
Later runs showed two causes, either of which fits it.

**The 12-block report window.** In round 26 of seed 242767039, one member of 5 was rolled back and another killed, and
recovery took 17 blocks. All five reported within 4 s, and the claim came 13 blocks after the first report. A recovered
report prevents the immediate close and does not count toward agreement, so one lagging head is enough to select the long
window. That is the documented rule. Closing after 3 blocks once every member has reported looks safe within the fault
model, but was not tried.

**Newcomers that sync too slowly.** Round 17 of seed 326421757 took 14 blocks, on a machine that other work overloaded:

1. A node with 17 seats was down for a block, and the quorums of 3 among them froze. Three nodes were convicted and others
   deposed, so few candidates remained.
2. Each newcomer had held that seat before, and replayed its missing updates, for up to seven ledgers at once.
3. The new epoch proposed 12 updates and saved none. After 3 blocks it froze, and a majority named the newcomer as not
   voting. The next newcomer started anew.

The simulator showed that this is more than a delay: if every sync takes 8 blocks, a quorum of 3 had not recovered after 25.

| Option | Verdict |
| --- | --- |
| Always wait 12 blocks for a syncing member, as a rotation does | A lie then costs 12 blocks at the first attempt, and a longer sync still never ends. |
| Keep a syncing member's seat | A liar keeps it for good. |
| Double the timeout with each epoch that saved nothing, while a member syncs | Chosen: 3, 6, 12, 24, 48 blocks. The first attempt is unchanged, and the count comes from the chain. |

### Memory

The rounds restart every process within minutes, so they cannot show a leak. Eight operators therefore ran 19 minutes
without a restart, through 82,805 requests and 227 takeovers caused by partitions (seed 120588874). `jcmd` gave the live
heap after a full collection and the JVM's committed memory; "other native" is anonymous RSS less the latter. In MiB:

| Uptime (s) | Node 0: replicas | RSS | Live heap | Other native | Node 6: replicas | RSS | Live heap | Other native |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30 | 6 | 127 | 7 | -6 | 6 | 130 | 7 | -5 |
| 350 | 13 | 166 | 9 | 27 | 1 | 157 | 6 | 17 |
| 500 | 10 | 170 | 9 | 34 | 16 | 173 | 10 | 35 |
| 820 | 20 | 177 | 10 | 38 | 19 | 173 | 10 | 36 |
| 1,140 | 25 | 176 | 10 | 37 | 1 | 176 | 7 | 40 |

No leak shows at this scale. The live heap follows the replicas, at 0.1 to 0.2 MiB each, and returns to 7 MiB when they
leave. Native memory rises for about 8 minutes, as RocksDB's write buffers and cache would, and then stays at 31 to 40 MiB. A
leak of under 0.5 MiB a minute would not show. The chain's RSS rose from 109 to 130 MiB without levelling off, and its
live heap from 5 to 8; it keeps every epoch by design.

**The chain's garbage.** In the run of seed 220566550 the chain went 18 minutes without a restart, and its RSS rose from
under 190 to 688 MiB, by about 25 MiB a round. It was no leak: a full collection left about 12 MiB of a 559 MiB old
generation. Each round's `host` command reads the whole chain, a decoded page outgrows the 1 MiB survivor space, and the serial
collector expanded the old generation instead of collecting it. (That forced collection also enlarged the young
generation, which took the RSS on to 925 MiB.) Any reader of old blocks can do this to a chain that `tarnwell cluster`
started, or that has one core.

| Option | Verdict |
| --- | --- |
| A smaller maximum heap | The live heap grows with the network, so any fixed value is wrong for some. |
| G1 for the chain | Not tried. It needs a change in each launcher, and bounds no garbage by itself. |
| A full collection once the old generation holds 64 MiB more than twice what last survived | Chosen, for the chain only, since no payment waits for it. On a copy of that run's data, 500 page reads peaked at 750 MiB before and 204 MiB after, in one run each. |

Wrong guesses: pages of a shorter chain's first blocks did not reproduce it, in JSON or binary, and the chain's own
snapshots are too rare to matter. Nodes have the same collector: see [storage.md](storage.md#where-a-nodes-memory-goes).

## Format 2 and failover

The checker was ported from the pages alone. Its first run verified format 2's blocks, credentials and redacted entries
unchanged, so no page needed a correction.

| Choice | Options | Why |
| --- | --- | --- |
| The deadline's start | The debit; the submission | The debit's height hides any wait before it. Both are now checked. |
| The deadline's clock | Chain heights; the client's clock | Heights allow almost 4 blocks, and stop with the chain. The client's clock allows exactly 3. |
| "Live" for that deadline | No slow read; fast reads without a gap | A censor makes some reads slow, and would excuse itself. For the same reason the probes no longer wait for each other. |
| "Load exceeds capacity" | A rate; an `overloaded` answer | The answer, and only from an operator that has never cheated. |
| Separated ledgers | All replicas on different sides; the quorums' majorities | A ledger now commits without its operator, and a stale replica on the far side can deliver nothing. This excuses more, and was fixed before any run. |
| A write's position | The outcome; the final history | A redacted entry has no sequence, so its leaf hash finds it. |
| Withdrawals | Submit the proof; only poll | Submitting hid whether the nodes pay. The proof is still sent afterwards, to test that it pays once. |

Runs, all with 2 s blocks. The local ones had 8 operators on a busy machine, and so one round of fraud each.

| Commit | Seed | Where | Minutes | Requests | Slowest recovery (blocks) | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 440dc14 | 543740968 | Local, 80 rounds | 42 | 114,798 | 30 | Passed |
| 8207b83 | 54993830 | Local, 8 rounds | 4 | 5,582 | 30 | A node did not restart |
| 538ca31 | 962653507 | Local, 18 rounds | 9 | 13,758 | | The same |
| 44b9415 | 513131894 | Local, 34 rounds | 16 | 26,250 | 7 | Passed |
| 617ba2c | 238030961 | 18 operators, the chain and the checker on separate machines | 10 | 26,801 | 15, fault included | Passed |

The last had a round trip of 30 ms and 1% loss throughout; three cheaters, a resignation, and a wiped, a corrupted and a rolled-back
disk; power loss of single nodes, of five with slow disks, of the chain, and of everything during a partition; a two-way and a
one-way partition; four paused nodes; 10% loss on five; and absences of 22 and 43 blocks. It had no full disks or clock steps.
The operator that was away for 43 blocks kept its ledger, which froze twice meanwhile. Whether the new members' timers explain
that was not established, and no check requires a vacancy.

The 42 minutes do not show flat memory: no node stayed up for over 24 minutes, and the chain, whose epochs accumulate,
was still growing after 29 minutes without a restart. Largest RSS in MiB, sampled every 20 s:

| Quarter | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Nodes | 251 | 264 | 304 | 305 |
| Chain | 155 | 228 | 239 | 277 |

Defects that it found, all since changed:

| Defect | Evidence | Why it was missed |
| --- | --- | --- |
| The chain's clock stepped 4 h ahead and back. Header times stayed ahead, and deliveries waited for a time that was 4 h away. | 342 of 834 requests were debited and never credited. | The host test is skipped without libfaketime. |
| A damaged `SYNCED` file stopped the node for good, which then lost its ledgers. | Seeds 54993830 and 962653507 | The version's check value was its complement, so inverting the same bytes of both passed. |
| A wiped member and a lagging one froze a ledger for 30 blocks, although all five had reported. | Seed 543740968, round 21 | It was the documented rule, and no check bounds an outage below 40 blocks. |
| A flood of history reads from one address made the operator yield four times and resign. | `flood.test.ts`, within 25 s | The test looked only for a seized stake. |

Wrong guesses:

- The first takeover round chose its lying members without counting the absent operator. Two of 3 were then faulty, which
  is outside the fault model, and their ledgers stalled until the operator returned.
- With 340 calls stuck, the checker's own retries took its whole core and starved its probes. Retries now back off with age.

Two tests were replaced. A restored operator no longer stalls its ledger, so the test now waits until that node leads again,
and requires a later epoch. A flooded operator may yield the lead, so the read follows up to four redirects, and must then be
served; before, any answer but `overloaded` passed.

## Format 3 and the failure detector

Format 3 promises more than P1 to P5: requests that the ledger enforces, slot fees, and bounds on what a fault costs. The
checker's load and schedule reached none of these.

| Choice | Options | Why |
| --- | --- | --- |
| A request's payers | The documented attempt ids; random ids from several wallets | The ledger must enforce one payment when the payers do not cooperate. Old requests are paid again, which tests the state after restarts. |
| The new index | Read the store; ask single members for signed absences | A lost index entry shows as a false absence, which is also how it would cost money. |
| Flushes | More traffic; 1 MiB write buffers | A log file is then 512 KiB, and a store reaches 40 MiB in a run. |
| Slot fees | Allow any deduction up to the fee; recompute them from the blocks | The exact sum also fails if a flood is free. |
| Bounded faults | In the random rounds; first, and alone | Earlier view changes double the timeout for up to 90 s, and earlier faults cause freezes. |
| A one-way partition | `delay`; two new lab actions | `delay` also slows the answers to wallets, and has no inbound form. |
| Overload | More clients; 400 clients and throttled nodes | The checker is one thread. At 5% of a core, 96, 0, 67 and 10 requests of four runs were refused; at 2%, 126, 58, 13 and 22. |
| Disk faults | Two rounds that draw their action; one round per action | Four runs in a row drew no corruption. |

Runs had 10 operators and 2 s blocks, and took 6.5 to 7.5 minutes each, at load averages of 40 to 70 on 32 cores.

| Seed | Requests | Paid payment requests | One-way partition (ms) | Result |
| --- | --- | --- | --- | --- |
| 101 | 17,908 | 673 | 1,358, inbound | Passed |
| 202 | 19,215 | 740 | 964, outbound | Passed |
| 303 | 18,738 | 728 | 1,547, inbound | Passed |
| 404 | 21,564 | 789 | 972, outbound | Passed |
| 505 | 20,307 | 763 | 946, outbound | `get_credit` was served with another payment's credential |
| 606 | 20,738 | 761 | 1,432, inbound | An honest operator lost its ledger for silence |
| 505, corrected checker | 18,723 | 640 | 769, outbound | Passed |
| 606, corrected checker | 18,660 | 683 | 1,289, inbound | Passed |

- **Seed 505.** `ReadAuthorizer` serves a refusal to any payment credential, on purpose: the destination keeps no token for
  a refused transfer, and the result names no wallet. The API's page omitted that. The record lacked the answer, but the code
  has no other path for a random token. The page now says so, and the check excuses exactly that case.
- **Seed 606.** The round chose its false accusers as a minority of every quorum. Four blocks later the previous round's
  resignation redrew a seat to one of them, which made them 2 of 3. That is outside the fault model, so the check now excuses a
  vacancy if the accusers were a majority of that epoch at that time. A redraw can do the same for the accomplices of a
  fraud; no run has shown it, and it is not excused.
- A seed does not repeat the timing, so the two repeats do not show that either case recurred.
- A flood of 180 withdrawals at once stalled the checker itself: its probes left in bursts 2 s apart, while no node logged
  a slow event. The flood is now spread over two blocks.

The overload check does not show that `overloaded` is truthful or quick, and nothing from outside shows that a run of the
index was merged.

## Separate machines

20 operators, the chain and the checker each had a virtual machine, with one core for each server and 3 s blocks. The
checker only observes there (`--shared`). Faults came from outside, on a fixed schedule:

- Power loss of one node, of five with slow disks, of the chain, and twice of everything, once during a partition.
- Partitions of 20 to 30 s: two-way, one-way in each direction, and one-way from the chain.
- 1 to 2% packet loss with delay, reordering and duplicates throughout; 10% on five nodes; 15% on all.
- Clock steps of +4 h, -4 h and -24 h; disks of 10 to 40 operations per second; full disks on six nodes and the chain.
- One wiped, one rolled-back and one corrupted disk; five paused nodes; three operators told to cheat.

| Commit | Seed | Minutes | Requests | Takeovers | Slowest wait, fault included (blocks) | Result |
| --- | --- | --- | --- | --- | --- | --- |
| cc51054 | 418207733 | 19 | 51,414 | 158 | 11 | 26 transfers missed P2's deadline; every other check and the audit passed. |
| 4e1358d | 644995778 | 7 | 18,349 | 65 | 5 | Every check and the audit passed. |

**The second run was shortened**, from 16 minutes, because idle time had used most of its machine budget. It has the final
server code, and network seed 660338494. It kept the three cheaters, the three disk faults, the slow disks with power loss
on five nodes, 1% and 15% loss, one one-way partition, power loss of everything during a two-way partition, five full disks,
five paused nodes, and clock steps of -24 h on five nodes and +4 h on the chain. It omitted the other partitions, including
the chain's, the 10% loss, power loss of single machines, and the chain's full disk. Both partitions were listed for P2.
One of the five full disks halted its node, which restarted normally. Peak RSS was 608 to 648 MiB, with a pre-touched heap
of 512 MiB. The rest of this section concerns the first run.

**P2 was overstated.** During a partition of 10 operators from the other 10, takeovers gathered each ledger's replicas on
one side. Ledgers on both sides then saved updates, and the 26 transfers between them stayed open for 4 to 8 blocks. All
ended in the block of the heal. The promise had no condition on the network, though the fault model allows any partition.
The simulator could not see this, because it stops the deadline during every network fault.

| Option | Verdict |
| --- | --- |
| Relay through the chain or the wallet | Either may be cut off too, so the promise would still need the condition. |
| Refund after a timeout | Breaks atomicity: the credit may be saved. |
| State the condition | Chosen. The checker takes a list of partitions, and stops the deadline only for two ledgers whose replicas are wholly on different sides. With that one partition listed, the record passes. |

Other observations:

- Three of the six nodes with a full disk halted with code 70 and restarted normally. The other three, and the chain, did
  not fail within the 15 to 30 s, presumably because they wrote into log files that were already allocated.
- One node reported an empty `SYNCED` file after power loss, and recovered from its peers. The lab's `rollback_disk` had
  copied that store without a sync; `operator restore` does sync.

## Review of changed tests

| Change | Verdict |
| --- | --- |
| 85c19b9, a cheater's payments in the lab's solvency check | **Weaker; replaced.** It accepted a refund without a debit, a second credit of one debit, a debit without a credit, and, once anyone was convicted, spending from an honest operator's wallet. Customers' totals stayed exact. It now counts a convicted operator's withdrawals, and its transfers once and with both sides. `OperatorPaymentsTest` has each case. |
| 3959910, a reset as the close of an idle connection | As strict. An open connection ends in `SocketTimeoutException`, which is no `SocketException`, and a refused one fails the message check. |
| The 180 ms bound of scenario 10 | As strict for a stopped member, which is back at 50 ms. The 180 ms remain for a silent member's first payment: the documented 150 ms and one commit. The next 20 must take 50 ms. |
| 7691afd, `slowPeerLosesMessagesAndCausesReset` sends again after each reset | As strict as the transport's contract. A message that is dropped without a reset, or a link that never resumes, still times out. |
| 861f33f, `LiveBlocks` in the lab's P2 deadline | The old check was wrong: a header's chain height is when it was proposed. The new one follows P2, with one gap. A ledger whose deliveries are stuck in both directions proves that it is live only by reads, rejections and local transfers, so a workload with none of them would miss it. The default has 10% local transfers, and the black-box checker reads every ledger four times a block. |
| `Atomicity`'s deadline, ca9d639 | Justified: a takeover in one transaction is an interruption like any other. The invariant is looser than P2 in two ways that predate it. It counts whole intervals, so it allows just under 4 blocks, and any link or process fault stops it for all ledgers. The black-box check has the first slack but not the second. |
| 6a7caed, the allowance in `BoundedWork` | **Weaker than its reason needs; narrowed.** The old limit was wrong for a finite backlog, and an endless loop still fails. But each completed call exempted three messages on every link, whatever their ledger, so one ledger's traffic could hide another's excess. A call now exempts only messages of its own ledger. Seed 2083766 passes that, and `SimulatedNetworkTest` pins both limits; no test had shown that the check can fail. |
| b1b45d9, the tests' collector flag | No limit, timing or workload changed. |
| 29b9327, the narrowed `BoundedWork` | At least as strict as 6a7caed: a sum of excesses per ledger is never below the excess of the sums. The limit of 3,000 is unchanged. |
| 01207ab, d63502b, 1b772ea, the lab's [faster final check](final-check.md) | As strict for a stale or truncated history. Every page passes the SDK's `verifyRead`, which fixes the entry count by the proven state, and only a last page at or after the probe ends an audit. Skipping a fee history counts its inflow as 0, which excuses nothing. `isAtOrAfter` had no test; `FinalCheckTest` now has it, and stale and truncated certified pages. Two differences remain. Each wallet is read from one replica, so of two certified forks in one epoch the check may see either, and no longer always the operator's. And a wrong entry saved after the probe may show only in the ledger's closing total. Neither version requires the operator itself to serve a history. |

## Review of protocol changes

| Change | Verdict |
| --- | --- |
| ecaa2da, absent members in the ranking | Safe. They rank last, the base is fixed before the ranking, and a claim still needs a majority's endorsements. |
| ecaa2da, censorship timers across epochs | **A fault; fixed.** A new epoch counted as saving for half a block, so an honest operator's timer gained 0.4 blocks in each epoch that saved nothing. After a stall and two such epochs a member accused it (`epochsThatSaveNothingDoNotAddUpToCensorship`, seed 6). The wait for an epoch's first votes is no longer timed. Timing nothing before the first save was the first fix, and was dropped: a censor could then hand over again and again. |
| c89fa05, full updates | Safe, and bounded, but not by 3 blocks: each other ledger can restart a delivery's timer once, with half an update. A cap would depose an honest operator with that backlog. P2 now states the condition. |
| 71bef2a, a rotation may keep no member | Safe. The operator then stays, even if it resigns, and the old quorum certifies the handover. |
| Socket threads for peers | No fault found. Events keep their order, a frame behind an invalid hello is dropped on the core loop, and `SslHandler` reads on its own only while it has produced no plaintext. |
| 6a7caed, extending the ranking | Safe. It only appends, so no turn moves, the base is already fixed, and a claim still needs a majority's endorsements. Reporters are a majority, so only convictions trigger it. A late extension opens the new ranks' turns at once, and a stake waiver that had begun can end for up to one block per new rank: a delay only. Its one test was a seed, which any timing change redirects; `appendsAbsentMembersOnceAConvictionLeavesAMinorityRanked` now tests the rule itself. |
| e031768, a snapshot proven by the chain | Safe. The header must be the chain's recorded end or base of its own epoch, which never changes, and the restored state must match that header's root. |
| 87ec2c0, 7691afd's syncs | The first changes no behavior, and the second only adds syncs. |
| e5bd236, staggered rotations | Safe: only timing changes. The handover waits at most 15 ticks and half a block, within the 30 that members allow. |
| 1d86259, a convicted member's vote | Safe. It removes one trigger of the locked path; the operator's request and the member's own timer remain. |
| 85022d9, expiry from a cached read | Safe. Chain heights never decrease along the saved history, so any saved header past the expiry excludes a later entry, however old the read is. |
| 39cdf19, the peer throttle | Safe. A connection's frames keep their order, also when its peer changes class, and a close discards them and reports a reset. Newcomers, convicted members and deposed operators are exempt while their epoch is current or pending, which covers syncs, reports and claims. Two honest cases are delayed. A node whose chain view lags throttles newly seated peers until it has their block, which their heartbeats still make it fetch. A former member's history gets at most a tenth of the core loop, and an answer later than 2 ticks counts only in one of that peer's later turns. The simulator has no throttle, so only runs of real processes cover this. |
| 8bed1f4, the chain's full collections | Safe. A pause delays a block, and the chain makes no catch-up blocks. The limit follows the live heap, so collections cannot repeat without 64 MiB of new garbage. |
| f7b2f4b, `SubmissionWindow` | No fault found. A permit is released on each failure at the operator and on completion, and a grant to a finished call returns it at once. While calls wait, either the window is full or a grant is scheduled. A waiting call keeps its deadline and escalates as a refused one does: after a block, and 64 a block. That gives a censor nothing that `OVERLOADED` did not. |

## Faults found by reading the code

None broke P1 to P5. Each let a caller without a key, or in the last case registered operators, deny service.

| Fault | Evidence | Fix |
| --- | --- | --- |
| One address filled all 32,768 call slots with watches. Half of them sufficed to refuse every payment. | Reproduced: another address got `overloaded`. | `SharedCapacity` |
| 32 unfinished bodies filled the request buffer. On the chain that refuses freezes and redemptions, so it could have cost an honest operator its stake. | Read | `SharedCapacity` |
| One certificate answered all waiting reads in one event. | Reproduced: 1,955 ms in one event with pages of 1,000 entries and a vote 1.2 s late. Afterwards no event of that flood reached 100 ms. | Slices of 1,024 entries, cheapest page first |
| Queries took turns by request, so many requests bought many turns. | Read | Turns by address |
| Netty limits header bytes, not lines, and a 4-byte line takes over 100 bytes of heap. Heads were in no budget, and a waiting call kept its head, its parsed query and its whole batch after the connection closed. | Read; sizes estimated | 64 lines; heads count against the buffer; a waiting call keeps none of them. |
| Limits were per IPv6 address. | Read | Per /64 |
| Each peer link could hold 8 MiB unsent and a partial frame, with no total. | Read | 128 MiB in all; the largest buffer is reset. |

Options for sharing a limit:

| Option | Verdict |
| --- | --- |
| A fixed cap per address | Low enough to stop a few addresses, it throttles a gateway. High enough for a gateway, two addresses fill the node. |
| Evict the largest holder | Exact fairness, but a waiting call's memory lives in the state machine until its deadline, so eviction frees nothing. |
| Admit while `held <= 3 * free` | Chosen. One client gets three quarters, and a newcomer finds room. Submissions use `held <= free`, which for a lone client is the earlier "half of the slots". |

Charging a read by its `limit` would also have bounded the burst of pages, but it throttles audits, which ask for 1,000
entries of wallets that have 10.

### A flood of peer messages

Registration needs one minor unit and no stake. In `PeerFloodIT`, 32 such keys keep their connections to one operator full
of forged seat acceptances, at seven signature checks a message. The chain seized that operator's stake and reassigned its
ledger within the 8 blocks of the flood. With the fix the ledger keeps its first epoch.

| Option | Verdict |
| --- | --- |
| Refuse unstaked keys | A deposed operator or a former member may hold the only copy of old history, and a new node needs its peers. |
| A budget per key | Keys are free. |
| One budget in bytes or messages | A message's cost ranges from under a microsecond to seven signature checks, or 2 MiB read from disk. |
| Exempt only staked keys | A deposed operator keeps its seats until they rotate, and a claim may have its stake waived. Both must not be slowed. |
| One budget in measured time, for all keys outside every open epoch | Chosen: a tenth of the core loop, round-robin, and at least 200 µs a message for the work that it defers. Waiting frames pause their socket. They are decoded within the budget, and their links are reset first when buffers are full. |

- One message could still take seconds, because each forged block in `Blocks` cost a signature check, and a frame holds
  about 200,000. Relayed blocks are now ignored after the first that fails.
- Decoding one 32 MB frame took 14 to 183 ms of CPU, for the two shapes tried. That stall remains, once per ten times its length.
- A participant's message costs one more closure and a volatile read. Receiving tiny messages on loopback took 176, 183,
  165 and 151 ns of the core thread before, and alternately 207, 192, 165 and 179 ns after, on a busy machine. At 7 messages a
  transfer that is about 0.1 µs of 300 or more. End-to-end throughput was not compared.

## Read and found correct

- **RocksDB.** A synced write covers all earlier log files. Log recycling is compatible with point-in-time recovery. That
  mode stops silently at a damaged record, which the `SYNCED` sequence turns into an error. After a failed sync the page
  cache may hold data that the disk lacks; recovery flushes what it reads to a new, synced table, so nothing rests on it.
- **Netty.** `write` never blocks, so each writer must check writability; the peer link and the call queue do. Bytes
  queued in `SslHandler` count toward it.
- **TLS.** Peers accept any certificate, and then each signs both certificates' hashes and its direction with its
  registry key, so a relay cannot reuse a hello. Before that, frames are limited to 256 bytes and none reaches the node.
- **Ed25519.** The code itself refuses small-order and non-canonical keys, and the shared vectors pin the provider's
  handling of `S` and `R`. Nothing uses batch verification, which is where libraries differ most.
- **Parsers.** A minute of coverage-guided fuzzing each (`JAZZER_FUZZ=1`, `ParserFuzzTest`) found nothing, in 1,282,321
  binary and 402,652 JSON inputs.
- **Administration.** A separate listener without CORS, and a constant-time token comparison on each route.

## Open

- Submissions are one queue for all clients, and an invalid signature costs a verification. The per-address rate is the
  only defence, and its default suits a gateway.
- A member watches 64 escalations per ledger and admits 64 per tick, first come, first served. Reads need no key, so a
  censor can keep the slots full. That also refused cached reads, and with them every proof of expiry, against P5; they
  now pass. Both SDKs use them for that proof. Shares by wallet or address fail because both are cheap, so a real
  fix must oblige the operator to include escalations up to an update's capacity.
- Pushed messages from an operator or member of any ledger have no rate limit, and a flood forfeits no stake. Safety holds,
  since a busy node is a slow one, but an honest operator could be deposed. It needs a time slice per peer on the commit path.
- During a flood of unstaked keys, a former member's history arrives at its share of their budget.
- TLS handshakes and the decryption of a throttled peer's bytes are in no budget. Not tested.
- A backfilling operator can apply an id that its wallet signed again. Refusing requests until the backfill ends would
  turn a takeover into a long outage, and a dishonest operator could still do it, so the client's look-up stays the rule.
- The peer port evicts the oldest of 512 unauthenticated connections, so a fast flood can delay new links. Established
  links are unaffected.
- The full schedule on separate machines has not been repeated on the final code; only the shortened one has.
