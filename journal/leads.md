# Suspected bugs that did not repeat, or were not tried

A suspicion that repeated has a file of its own, `bug-NAME.md`.

## Run, and did not repeat

| suspicion | what was tried |
| --- | --- |
| A large genesis keeps index seed 0 | A genesis has no results, so 100,000 wallets store no index run: `ArchiveTest.largeGenesisStoresNoIndexRun`. In-process only. |
| A lookup visits every credit that shares an id | With 20,000 credits under one id on a real cluster, it took 4.5 ms at p50, against 2.2 to 5.0 ms for a unique id. It is linear, but each credit costs a wallet and a fee. |
| A repeated id with other `terms`, or as an `Enroll`, gets 200 | It does, and the amount moves once. The API promises 409 only for another recipient, amount or memo, and now says so. |
| `pay` or `withdraw` exits with 1 after it has moved money, if the key is rotated during the call | A proxy rotated the key after the commit, and dropped or delayed the answer: 20 runs of `pay`, `pay --request`, `withdraw`, `refund` and `pay-batch`, 2 of them until after the expiry. Each exited with 0, 3 or 4, as its result required. With a rotation before the commit, `pay` and `withdraw` exited with 1 and moved nothing. |
| A kill during the import of the genesis | 8 times on `3faaf69` and 7 with the fixes, with a small genesis. The balances were whole. |
| A restore forgets a resignation | Backups from before and during one. Nobody was convicted, and the stake returned. |
| A successor's `import` pays twice | It does not. Its dry run counts the predecessor's rows. |
| A chain restored from over 8,640 blocks behind signs | It refuses, also with the skip file. |
| The alerts do not load or fire in a real Prometheus | All load, and none fires on a healthy cluster. Five were triggered and fired; ten were not triggered. |
| Credits miss the 3 blocks without a stall | See [late-credit-reports.md](late-credit-reports.md). |
| A recovering member ignores a peer's higher lock | No loss in `tools/check_recovery.py`. |
| A freeze that blames nobody after a rotation (J39) | 24 simulator seeds. |
| Deposits from operators' accounts stay `unknown` | The chain refuses them with 422 and `balance=0`, and the load discarded that answer: 9 of 48, and 0 of 41 without its large payments. Top-ups had emptied the accounts: [J21](bugs/j21-payments-lock-operator-funds.md), and [a fixed case](bugs/refund-empties-operator-account.md). |
| A backfilling operator under heavy load never yields the lead | Wiped after 125,000 payments, with 2,000 in flight. It yielded as soon as its new epoch began, and all 163,745 payments completed. One run. |
| A backfilling leader of 0.3.0 stalls upgraded members | It proposed a repeated id, and they refused it and changed the leader. The id paid once, and payments paused for 4.2 s. One run. |
| A request that was paid under 0.3.0 has no status after the upgrade | Within a ledger and across two, the TypeScript SDK and `wallet pay` said `completed` and paid nothing again. Before the nodes' upgrade, the SDK said `unknown`, [a known cost](bugs/plain-payment-under-attempt-id.md). |
| A wrong credential opens a `RequestPayment`, or shows that it exists | Raw HTTP to each of 4 nodes. A zero token and another payment's token got the same problem code as an unused id, a short token 400, and no credential `unauthorized`. Response times were not compared. |
| `EIO` in an `.sst` file halts a node at every start | One 4 KiB block failed at the start, the middle and the end of the largest table. After each restart the node replaced its store without an exit, and the balance and statement were whole. Two faults in a running node went unnoticed. None was tried during a compaction. |
| A fork in a live store hides the committed update in a quarantined one | Inconclusive. A former member was restored to a void branch, the operator's archive damaged, and the other members wiped. All backfills ended in 3 runs, but in each the operator had replaced its store, so the former member's copy may not have been needed. `Archive` does ask no quarantined store if the live one holds that height. |
| A stall counts twice if `timerStartedAt` moves | Four contested stalls among 10 operators redrew the quorum at the second and the fourth only. In the code, the field is set once per freeze. |
| After a redraw, only the operator holds the history | The operator was cut off from all candidates, and wiped right after each of two redraws, one of which replaced all 3 members. Every backfill ended, and the statement had all 1,206 entries. |
| A timeout of `verifyReceipt` is reported as an invalid receipt | A paused chain, and a proxy's HTML pages with status 403, 404, 500 and 502. TypeScript threw `TimeoutError` or `unavailable`, and `receipt verify` said "timed out". |
| The web page and the command line read a CSV file differently | 3 samples and 194 variants of them through both parsers. Both accepted the same 89 files with identical rows, and refused the other 108. |
| `reviewBatch` times out beside another run | Only with a caller's timeout of a tenth of a block. |
| 40 KB of zeros in an archive make a node replace its store | The read is `LedgerLog.replayIndex`, which rebuilds the index after a restart. The store was replaced after 1,800 payments and kept after 16,800. Balances were whole in every run. |
| One late page makes `FetchPacer` defer a fast peer | Beside a paused peer, 1,100 updates took 0.8 to 1.4 s, and 0.8 s without one. That a page was late was not confirmed. |
| Replaced stores of 0.1.0 or 0.2 | After a restore of every node, the ledgers and the chain wait for them, as the upgrade steps say. Nothing was lost. |
| A replaced store is moved while its node runs; a restored newcomer has the last copy and no route to the chain | The ledger waited for the restart or the route, and kept every payment. |
| A node dies between the two passes of the chain's recovery | The skip file needs another touch, which `/ready` says. No fork in 4 runs. |
| The wait for an unreadable store, beside a dead member, a stopped chain or one node of 0.3.0 | It held in 9 runs. [Several such nodes](bugs/released-members-ignore-unreadable-store.md) broke it. |
| Credits miss the deadline of 3 blocks with blocks of 1 s | None of about 4,700 did with blocks of 10 s. In a traced case, the source had stopped committing 4 s before it showed `stalled`, and the checker counted that time. The credit came 0.7 s after the source resumed. |
| A statement is wrong beside two gaps in the history | In TypeScript, with the gaps' `unavailable` answers injected before a real cluster. Periods before, between and after them were exact. One across them yielded the entries before the first, and timed out. No store was damaged, and Java was not run. |
| The repeat of a batch with only `unknown` rows pays during a gap | With the same injection it timed out, and spent nothing. |
| An expired prepared payment under the id of a payment request, or of its attempt 1 or 2, blocks or repeats that payment | In Java each request was then paid once, and its merchant saw `completed`. Under the request's own id, which only `signRequest` signs, the payer's status by id is a conflict. |
| After a rotation, `sendRequest` of an expired request throws `UNAUTHORIZED` | It does, as in 0.3.0, unless the key that was loaded last can read the wallet. Otherwise 1 call of 12 did, when the refusal of the former key preceded the proof of the expiry. Both answers are true, and a request that had applied was `COMPLETED` in all 5 orders. Not changed. |
| With a paused chain, `wallet token --timeout 2s` takes longer | 8.7 and 7.8 s, against 2.9 s with the chain, and it printed the tokens. The timeout applies to each call, and the stored route is used only after the chain's has passed. Not changed. |
| `DiscardedBranches` truncates a replaced store that is over 8,640 blocks old | In the simulator, with the live store's blocks deleted up to that store's tip, also with that tip unreadable. Nothing was truncated, and the ledger resumed. |
| `DiscardedBranches` with a replaced store of another network | In the simulator, with a shorter and a longer one, beside intact members. The node logged `discarded_branch`, started at once and kept its ledger. A recovery without intact members was not tried. A damaged store [was a bug](bugs/damage-hides-discarded-deposit.md). |
| A resigned or convicted node is the only holder of a restored chain's blocks | A running node without a stake or seat, which the chain treats alike, supplied them: `ChainRecoveryTest.runningNodeWithoutAStakeOrSeatSuppliesTheLostBlocks`. By the code, the chain does not wait for a stopped one, as for [a later newcomer](bugs/skipped-node-holds-last-blocks.md); that was not run. |
| `audit` exits with 1 after one timeout of the chain | It passed a pause of 3 s. In a longer one it exited with 1 after about 6 s, named the chain's timeout and printed no verdict. That answer is true, and the command can be repeated. Not changed. |
| The web wallet's stored batch pays a row that was removed from a file of the same name, paid on the command line | It does, and that breaks no promise. Two rows were confirmed offline, the command line paid a file with only the first, and unlocking paid the second; each was paid once. Without the command line's run, unlocking paid both. With the first row's amount edited too, the stored batch stopped and paid nothing. A confirmed batch continues after a reload, a run may add rows, and the locked page says that paying continues. That page cannot cancel one batch. Not changed; docs/web.md now states the case. |

## Only read

| suspicion | argument |
| --- | --- |
| A former participant deletes the last good copy of a history | The members' scrub reads through the page cache, so it can pass over bad sectors. Open, and not shown: a test needs a block device that fails beneath the cache. |
| A hung `archive_directory` mount stops a node's core thread | Reads of history are synchronous there, with no timeout. Open, and not shown: a test needs a mount that blocks reads of an open file. |
| A peer's tiny TLS records cost far more than their bytes | `InputThrottle` covers only HTTP listeners. Not run. |
| A snapshot keeps a former leader's fork | `skipTo` truncates to the certified height first, and void certified updates are rolled back before a download. |
| A second snapshot during a backfill loses history | It fetches again: `LedgerLogTest.findsEveryResultAfterTwoSnapshotsAndABackfill`. |
| A lagging member forwards a repeated id to a backfilling leader | It forwards only expiries within 60 blocks of its own head, and the leader's state remembers 63. |
| TLS certificates cannot be reissued (J45) | The authority lasts 10 years, and a host's certificate may be replaced by a public one. No promise covers it, nor Safari. |
| An audit without a key skips the check between ledgers if a ledger opens between two readings | By `Auditor.auditTotals` it does, and passes. A wrong verdict also needs value that was really created or destroyed, which the next audit reports. Not run, and not changed. |

## Not tried

- `ReadAuthorizer.withholdRevoked` and `CheckOpen` read the head's state, which may be uncommitted. A rolled-back revocation could withhold feed entries, and a rolled-back opening pass a dry run.
- `--receipt` does not sync its file, so a power loss after exit code 0 can leave it empty; `wallet status --receipt` fetches it again.
- With an untrusted certificate of the chain, `wallet pay` once said only "did not answer".
- A new ledger of 3 members with a dead one once stalled for 5 blocks, and `operator join` printed its former members.
- 16 MiB recovery answers from several nodes at once.
- Several simultaneous vacancies among members that operate 8 ledgers.
- A real `EIO` in a replaced store's log.
- A repeated `liquidity release --id` may exit with 1 once the operator has won a second ledger.
- An unreadable store that a restore by 0.3.0 has nested may make an upgraded chain wait.
- A channel comparison with quorums of 5 and 7, and its traffic among 400 ledgers. One restart of a source took 32 s instead of 11 to 16 s, on an overloaded machine.
- Announcements of blocks above 1 MiB to a peer with the lower frame limit.
- Snapshots above 128 MiB.

## After the speed changes of format 4

None of these is traced, and none has a test.

- **Starvation ends in freezes.** Eight servers on two cores at three times their capacity, with 3 s blocks, missed P2's deadline for about 23,000 transfers.
  It broke no promise about money, and was not repeated since [starved nodes slow their timers](bugs/busy-cores-freeze-ledgers.md).
- **A false selection.** By reading: while a member fetches one for an old epoch, it drops the next epoch's uncommitted proposals, until the selection changes or the chain ends that epoch.

## From the runs on many machines, and the tests of the speed changes

None has a test.

| lead | what was seen |
| --- | --- |
| A second lab network in a recreated `--dir` halts its chain | The first one's marker in `/dev/shm` has the same path and network id |
| Two dead nodes of 12 froze ledgers with 7 members that had lost only one | [Did not repeat](bugs/small-network-freezes-for-five-blocks.md) with even seats |
| An operator that yielded for a stall stays away for up to 200 s | A member led ledger 0 through the national peak. Its cost was not measured |
| A snapshot takes a fifth longer to restore since recovery keys are in the wallets' rows | 744 to 856 ms against 625 to 737; untraced |
| 3,000 unread event streams cost a leader of 0.4.0 the lead by a timeout | Not repeated in three runs with one core. That leader passed the lead to a member with two, and payments paused for 0.8 to 3.3 s |
| `RocksStore.commitWrites` blocks the core thread above 32 MiB of unwritten rows | Only read. It waits for one batch, during which no vote of that node could leave either; its heartbeats and reads wait too |
| An update takes all waiting credits, whatever the commit window | Only the sources' rates bound it. Members excuse an omitted delivery [only in a full update](flow-control.md#a-window-or-a-rate), so a limit would need another censorship rule |

## Failing seeds

A seed replays only on its commit. Each was traced there; the linked entry or the last column names the test of its cause. "Replay" is the seed's verdict on its own commit with only that cause's correction. R marks `--runbook`.

### Fixed in the product

| seed | commit | check | cause | replay |
| --- | --- | --- | --- | --- |
| 41004913 | 0.4.0 | `Atomicity` | [A censor claims to be starting](bugs/starting-censor-keeps-lead.md), and holds a refund for 21 s | Passes |
| 41007164, 41019888, 41013320 | 0.4.0 | `Liveness` | Four disks are lost. Ledger 0 resumes after a declaration with 3 survivors of 7, and a peer with 1 of 5 stays frozen. A payment to a silent peer expires, and [its proof awaits the peer's cursor](bugs/d2-silent-peer-blocks-requests.md) | Not run; the script fails without the waiver |
| 52003195 R | `5360747e` | `DeclaredLosses` | [A payment that a running node holds is void](bugs/declared-holder-is-given-up-again.md) | |
| 53000203 | `5360747e` | `LoadIsNoFault` | By its trace, the cause of 71002352: node 0 yields the overloaded ledger 0 and rolls back, and two ledgers of which it is a member then stall | Not run |
| 71002352 | `f3e1b253` | `LoadIsNoFault` | A yield on the overloaded ledger 0 drops an update, and [the reload, since removed, blocks two nodes](bugs/j33-reload-blocks-node.md) that are members of other ledgers | Not run. With only the accusations of missing votes suppressed, it fails 3 s later with a stall accusation |
| 73001448 | `20a08227` | `LoadIsNoFault` | [A probe's timeout omits the slow member that a commit needs](bugs/long-backlog-accuses-slow-member.md) | |
| 83000021 R | `41d56333` | `RunbookEndsEveryWait` | [A peer ledger ignores the selection below an endorsed base](bugs/peer-ignores-selection-below-endorsed-base.md) | Passes |

### Open bugs

| seed | commit | check | cause | bug |
| --- | --- | --- | --- | --- |
| 41003435 | 0.4.0 | `Atomicity` | Two dishonest members of 5 release a vote every 7 s and withhold their accusations, while an honest one is down for 41 s. A refund waits behind the backlog, and the two others cannot freeze | [late-transfer-in-random-seeds](bugs/late-transfer-in-random-seeds.md) |
| 41012634 | 0.4.0 | `Atomicity` | The same with three of 7, a vote every 3.6 s and a paused honest member | The same; `LateSignaturesTest` now has this size |
| 41014810 | 0.4.0 | `Atomicity` | Under the source's dishonest leader, which hides certificates, the credit takes 7 s to reach an honest member. The destination's dishonest leader omits it for 12 s. Then two dishonest members of 5 ignore each new view, and no freeze comes before the deadline | [J22](bugs/j22-successive-dishonest-leaders.md), then [J31](bugs/j31-slow-minority.md) |
| 53001655 | `5360747e` | `Atomicity` | An honest member of both quorums of 3 takes a block per sync, and a refund needs three commits | [J31](bugs/j31-slow-minority.md), which the verdict now names |
| 52002825 R | `5360747e` | `Atomicity` | Two debits at one position: the peer answered from restored disks | [lowered-base-diverges-channel](bugs/lowered-base-diverges-channel.md) |
| 71000157; 73000931; 82000335 | `f3e1b253`; `20a08227`; `41d56333` | `FreezesEnd` | Four disks are lost. A selection awaits the inbound heads of a peer ledger that kept one member of 5, and that the simulated administrator leaves frozen | The wait of [ledger-without-a-copy-stalls-peers](bugs/ledger-without-a-copy-stalls-peers.md#seeds-71000157-and-73000931), which the administrator now ends |

The first three fail the check of a fourth whole block after the debit, which has no exemption. New seeds can therefore fail like them; the review found that only another protocol helps.

### Wrong checkers

| seed | commit | check | cause | replay | test |
| --- | --- | --- | --- | --- | --- |
| 81000029; 71001693; 82000497 | `d57c3a2d`; `f3e1b253`; `41d56333` | `Atomicity` | A request's rows are debited together, and one pays a ledger that a dishonest member stalls. The checker excused that row by J31, but timed the others by their own routes. The SDKs regroup a batch's rows in that case, and the simulated wallets do not | Names J31 | `CheckerScenariosTest.openBugOfOneRowsLedgerExplainsTheOtherRowsOfASplit` |
| 52002499 R | `5360747e` | `Atomicity` | The same, for a row whose channel [awaits an approval](bugs/late-repair-needs-approval.md) | Passes | The same rule |
| 53002425 | `5360747e` | `Atomicity` | The operator is down, and the network drops every co-signature. An update counts as committed once they are sent, so the ledger seemed live although no node got a certificate | Passes | `CheckerScenariosTest.ledgerWhoseSignaturesReachNoLeaderHasNoLiveOperator` |
| 41011282; 9100947 | 0.4.0; `0d0bfe35` | `NewcomersGetTheWholeHistory` | The final read waited only for the replicas that a status lists. That omits one that is paused for a block after a full disk, and one that has left by a handover that no block shows yet. Both rightly answer `unavailable`. Every honest seat must now have a serving replica first | Both pass | `CheckerScenariosTest.historyCheckAwaitsAPausedReplica` |
| 51004065 R | `6b2b6afa` | `HonestMembersKeepTheirSeats` | One block declares a redraw's dead newcomer lost, seats it under a lowered base, and registers the epoch that replaces it. The checker looked for removable members only before the block's first epoch | Passes | `LoweredBaseTest.declaredNewcomerOfALoweredBaseIsReplaced` |
| 93100041 R | `3250f398` | `Durability`: certified past its epoch's end | A leading member certifies an update 47 ms before the crash, and sends neither its signature nor the certificate. No wallet is answered. A forced declaration gives that stopped node up, and voids the update. The checker knew commits only from messages, and first saw this one when the node returned. It now also reads the stores after the crash | Passes, and `DeclaredLosses` accepts the loss | `CheckerScenariosTest.certificateThatOnlyACrashedLeadersStoreHoldsIsACommit` |

### Wrong guesses

- 41004913 was filed under J22, because both operators were dishonest. One censor sufficed.
- 51004065 seemed to pass by the correction for seed 51001444. With only that correction it still fails; the commit's other change gave it another course.
- 52002499 was blamed on a restore. That came a second before the verdict, and 29 s after the transfer was sent.
- 71000157 and 71002352 were suspected of coming from [the early removals](dead-minority-outage.md). For the second, counting a member whose last heartbeat reports a queue as reachable changed nothing, because the blocked node had reported none.

## Two pauses in a small network on starved cores

The lab reported late transfers (P2) in 3 of 5 runs on a busy machine, against 0 of 2 on `d57c3a2d`, so a regression was suspected.
The workload has 10 operators, quorums of 5 and 7, 2 s blocks and 100 transfers per second. Operators 1 and 4 pause together, for 5.5 and 5 s.
Alternating runs on 12 cores:

| cores | build | runs that break P2 | longest wait | freezes per run |
| --- | --- | --- | --- | --- |
| Quiet | `d57c3a2d` | 0 of 6 | 6.5 to 8.1 s | 5 |
| Quiet | `04f72a7d` | 0 of 6 | 5.6 to 6.9 s | 5 |
| Beside 24 busy loops, on a shared disk | `d57c3a2d` | 1 of 2, with 92 transfers | 13.4 and 18.1 s | 5 |
| The same | `04f72a7d` | 1 of 3, with 52 transfers | 11.0 and 12.0 s; in the third run, 46 payments expired | 0 |

So both builds break the deadline when they are starved, and these few runs show no regression. In every failed run, a node spent 3.6 to 17 s in syncs of over 100 ms, against under 0.2 s on quiet cores.
The late transfers were not traced, and have no test. They may be [the backlog of an outage](bugs/backlog-of-outage-ends-late.md).
The newer build's starved runs have no freeze, probably because of [its slower timers](bugs/busy-cores-freeze-ledgers.md).

## A paused client takes its pause for an outage

`deadline.test.ts` failed once on starved cores: a lookup beside overloaded members waited instead of failing. A `SIGSTOP` of 4 s repeats it, because the SDK counts half a block without an answer as an outage, whatever the cause.
The payment then waits, and pays at most once. The test's clock now omits pauses, and its assertions are unchanged. In the same run, one case of `statements.test.ts` took 5 s instead of 0.2 s and timed out; that was not traced.

## After the deadline, the undo log and the slower timers

**Together they raise the p99 below capacity by about 9%; the cause is untraced.** `hot-destination` ran alternately on `d57c3a2d` and `a924c342`, on 32 cores, each with its own load generator. All 12 runs passed the promise check, and no transfer failed.

| host | rate | p99 before, ms | p99 after, ms |
| --- | --- | --- | --- |
| quiet | 25,200/s | 191, 190, 188 | 216, 208, 199 |
| contended | 25,200/s | 224, 218, 199 | 471, 243, 224 |
| contended | 37,800/s | 664, 900, 240 | 1,659, 271, 539 |

On `f6f34f27`, 1 of 1,500 new seeds and none of 500 runbook seeds failed. Seed 95000853 leaves a debited transfer open after 3 blocks, and is untraced.
