# Review of replication and settlement

A model that wrote neither module read both against the design, just after the first version of `replication` had passed
598 of 600 simulator seeds. It looked for lost or conflicting saved updates, signatures sent before their data is durable,
honest nodes blamed, deadlocks, and inputs that crash a node.

It found no way, within the fault model, to lose a saved update, form two conflicting certificates, or send a signature
before its sync. That is a reading, not a proof. Nearly all findings were misbehavior that leaves no evidence, which the
simulator's Byzantine behaviors did not include.

## Fixed

"Reproduced" means that a case in `HostilePeerTest` fails on the code before the fix. The others were found and fixed by
reading, and have no test of their own.

| finding | fix | reproduced |
| --- | --- | --- |
| A wallet could have an honest operator accused of censorship. It escalated a request, and had another with the same id saved just before that one expired. The state forgot the id, the operator's index did not, and members timed a request that the operator rightly omitted. | Members consult their index on every tick. | yes, 4 of 4 seeds |
| The same with free read nonces: members limited open escalations but not their rate, and forwarded 640 in a tick against the operator's quota of 256. | Members admit 64 per tick. | the overrun |
| The same from a source ledger without an honest majority, which gives the destination's operator and members different forks of a channel. | A held delivery is checked again on every tick. | no |
| A snapshot manifest with a chunk count of 0 was accepted and stored. Every later start of the node failed. | Refused. | yes |
| A snapshot source could make a newcomer buffer 2 GiB, or hold it for thousands of ticks. | 64 MiB and 16 ticks, doubled only when every peer has failed. | no |
| An operator could make its members hold 128 updates of 32 MiB. | A byte limit. | no |
| Votes with invalid signatures counted as taking part, so two members could stall a ledger and keep their seats. | Votes are verified when the report is made. Verifying on every tick was rejected as a steady cost for a rare case. | yes |
| A restarted member named live members for votes that it had merely missed. With a Byzantine minority that unseated honest members. | Only votes on unsaved updates that the reporter voted for count. | no |
| Two members could stall every new epoch by not answering the operator's handshake, which no other member can see. | No handshake in an epoch registered after the process read the chain's tip. This departs from the design, and is as safe: no earlier process can have signed there. | yes |
| An operator that sent no heartbeats stopped all censorship timers and rotations, and kept its ledger. | A blameless stall after 3 blocks. Blame was rejected, because a broken link looks the same. | yes |
| An operator could block a rotation by not submitting it. | Members submit it ([symmetric-quorum-draw.md](symmetric-quorum-draw.md)). | yes |
| It could also resign to a member that never accepted. | Successors take turns of 3 blocks. | no |
| Requests for data had no rate limit. | A byte budget per peer and tick. | yes |
| Any operator could occupy a replica's only fetch slot with unsigned claims, and a deposed one could keep pushing its fork to a replica that was fetching the base. | Claims count only from holders, each tick asks the next peer regardless, and unrequested updates of a decided epoch are ignored. | no |
| A backfill source could be slow or omit certificates, and only the last five epochs were asked. | Bounded turns, over all epochs back to the missing update. | no |
| A member could shield itself from prosecution for 100 blocks with a conflict of a kind that the chain refuses. | Evidence must match the signer's role. | no |
| A destination offered its certificate to a report window once, although the mempool may drop it. | Every block. | no |

## The unanimous path

The unanimous path and shared signature checks were added during the review, and read separately. The argument for them
holds: each signature is checked by a majority before unanimity, a vote or report waits for all checks, and the chain
refuses a prevote as evidence of an invalid update. The review found two regressions.

| finding | fix | reproduced |
| --- | --- | --- |
| A frozen member skipped the rollback check, because a frozen log may drop an invalid update. A member that restarted from an old disk into a frozen epoch froze first, and its stale report counted as intact. | A signature is explained only up to the height that the disk held at start or that this process has signed. | yes |
| Members voted only after 3 ticks of their own, so one that got an update early could name the others as not voting after 5. | A vote takes its recipients onto the locked path, and the slack is 7 ticks. | no |

## Second review

Another model read the later changes: the certificate of prevotes, deferred checks, delivery tags, batched delivery checks,
sliced snapshots and the history index in runs. It found no way within the fault model to lose or fork a saved update or to
convict an honest node, and no input that crashes one. This too is a reading. Both tests below fail before their fix.

| finding | fix | test |
| --- | --- | --- |
| One invalid signature in a delivery protected the voters on an update that was invalid in any other way, because members refused it unexecuted. | A member executes it once, reloads its state, and signs the verdict if execution failed. Requests needed no change: an honest member has each in its share, and the others check all once frozen. | `DeliveryTagScenariosTest` |
| Deliveries that waited for their checks shared one limit. One oversized delivery from any operator made an honest operator drop what its members forwarded and timed it on, so a lasting flood could have it accused of censorship. | Each participant has its own limit. | `DeliveryFloodTest`, the drop only |

Two further changes were rejected.

- Convicting the voters when most of a delivery's signatures are invalid. A source quorum without an honest majority could
  tag such signatures, and so take the stakes of honest members of other ledgers.
- Refusing old ids during a backfill. An id does not show its age, so the operator would have to refuse every wallet whose
  history is incomplete, or ask its members about each request.

## Review of format 2

Each test fails before its fix. The tests of rations and keys had checked the state machine alone, never its use by a
member's timers, by a caller without a signature, or by a member that lags.

| finding | fix | test |
| --- | --- | --- |
| A client without funds had an honest operator deposed. It used up the ration of rejections and escalated 60 more. Each block admits one, and the others were timed for a tick or two per block until that added up to censorship. | A member does not time a request that competes for a nearly exhausted ration. | `CallScenariosTest` |
| The same took two blocks with 60 escalated key rotations. The first of each update revoked the signer of the others, and the wallet restored that key before the members' next tick. A member judged a request only at its ticks, and the leader in between. | Replacing a key restarts its requests' timers. By reading, a nearly full channel and another request under the same id had that effect too: the first pauses the timer, and the leader now queues both. | `CallScenariosTest`, `ChannelTest` |
| `RATIONED` was answered before the signature check, and depends on whether the amount exceeds the balance. Forged requests could search for the balance of a wallet whose own slots were in use. | Only `DESTINATION_UNAVAILABLE` precedes the check, and it takes precedence over `RATIONED`. | `CallScenariosTest` |
| A member that lagged behind a key rotation answered `UNAUTHORIZED`. With two Byzantine members that is a majority, so the client reported a failure while the payment applied. | The answer follows a linearizable read. | `CallScenariosTest` |
| A leader with a stolen signing key could consume the id of every recovery with a `Cancel`, which ends its escalation without blame. | An id prefix that only the recovery key may sign. | `WalletKeysTest` |
| One unproven `RATIONED` made the SDKs sign a key change again under a new id. The leader could apply the first signature later, for example to restore a revoked view key. | A key change is signed once. | `NetworkClientTest` |
| Ordinary payments had an honest operator's stake seized. Credits from two sources competed for headroom, which the payee freed in every tick. Members found room for the second credit at their ticks, but the first source had taken it whenever the leader tried. Of 8 seeds, 2 more had accusations. | A member restarts a delivery's timer if it did not fit at some point of an update. | `HeadroomContentionTest` |
| A reused id overwrote its index row, and the rollback of that update deleted it. The member would then state that a paid id is absent. | The index keeps the earliest result. That costs every replica one lookup per request and credit. | `LedgerLogTest` |
| While a destination was unavailable, a forged request got `BAD_SIGNATURE` only if its id was used. | It gets `DESTINATION_UNAVAILABLE` either way. The two answers still differ in latency. | `CallScenariosTest` |
| A node that served one block per request, slowly, kept the chain's recovery from asking any other. | A node's turn lasts 2 s per round. | `ChainRecoveryTest` |
| A partial payout approval counted against its lowest signer, so a flooding member had an honest approval evicted by signing it too. | It takes the lowest round among its signers. | `ApprovalFloodTest` |
| The incoming index held 16 bytes of each key, and a deposit opens a wallet with any key. One wallet's credit could shadow another's. | The index holds the whole keys of recipient and sender. | `IncomingKeyPrefixTest` |
| 128 forged snapshot chunks retained 935 MB before the root check. Densely packed outbox messages and colliding fingerprints take many times their encoded size. | The reader refuses a chunk with more items than the writer packs. A valid state can hold colliding fingerprints, so those are indexed after the root check. | `SnapshotMemoryTest` |

## Fuzzing

`NodeFuzzTest` draws 12,000 peer messages and as many calls per seed. They are arbitrary or mutated from live traffic, and
signed again with the hostile node's key, while the simulator runs a takeover, a disk loss and a resignation. 80 seeds on
the code before the unanimous path, and 40 after it, found no exception, no unanswered call and no broken invariant. It checks no memory bound.

## Left open

| finding | why it stays |
| --- | --- |
| Leavers never delete a ledger's data. | Deleting is safe only once enough honest members have backfilled, and a member's word is no proof of that. Keeping costs only disk. |
| An operator that is still backfilling does not know ids older than the state's replay window, and would apply a new signature of one. | Refusing requests until the backfill ends would turn a disk loss into an outage as long as the history. A Byzantine operator can do the same at any time, so clients already check the verified history before they sign an id again. |
| Censorship timers do not check whether updates had room. | Escalations and deliveries go first in every update, so only more than a block's backlog of deliveries alone could blame an honest operator. |
| Members that can block a lock can vote just late enough to avoid a stall. | It cannot be told from a slow link. |
| The successor of a resigning operator can displace that operator's proposals in members' buffers. | The result is a blameless freeze. |
| By reading, a source without an honest majority can give the leader a delivery that must wait, and the members one that need not. They would then time the leader. | It is outside the fault model, and a fix needs the leader to hold several deliveries per source. |
| Pushed messages have no rate limit. | They are the commit path, and a limit needs figures for its peak. |

## Backfill and truncation

A later review read the storage code against the redacted entries.

| finding | change |
| --- | --- |
| A redacted entry hashes like its full form, so one dishonest holder could serve a redacted history. Newcomers stored it unindexed, attested that a committed id was absent, and never submitted its payout. The hash check was right until a second form with the same hash appeared. | Backfill refuses redacted results. |
| A second snapshot deleted every height that the first had skipped: 3 million deletes in one event at height 1 million. | Truncation stops at the gap. |

## Review of format 3

A model that wrote none of it read the changes since release 0.2 in `settlement`, `ledger`, `protocol`, `replication/chain` and the
Java SDK's payment paths. Each test fails before its fix.

| finding | fix | test |
| --- | --- | --- |
| A payer with a dishonest leader applies one id twice, 63 blocks apart: for 9,000, then for a payment request of 10. Both SDKs took the earliest credit with that payer and id for the request's, so refunding the request returned 9,000. | The credit must directly precede the `RequestPayment` in one update. Otherwise the lookup fails with a conflict. | `RefundTest`, `request-credit.test.ts` |
| Payouts ranked by amount alone. A busy chain gives a ledger about 2 payouts per block, which is within the free allowance, so recycled larger withdrawals kept a smaller one unpaid without end or fee. | Amount times age. A delay of one block now takes about the victim's amount in waiting withdrawals per slot. Nodes read dropped entries again after 60 blocks. | `BlockSpaceTest`, `PayoutSubmitterTest` |
| A replay of format 2 counted slot usage and kept renewals, which its snapshots lack. A chain that recovered from an older snapshot would charge other fees in the first blocks of format 3, and blocks list no balances that would show it. | The replay reaches each snapshot's exact state. | `Format2MigrationTest` |
| A Byzantine participant's repeated renewal replaced an honest first one in the mempool, and gave it the lowest class. It paid nothing while the entry waited. | A repeat replaces only a repeat. | `BlockSpaceTest` |
| A conviction burned an account's backing stake at the block's end, after an order of that block had moved it. | It burns at once. | `StakeTest` |

**Tests.** The shortened ones also pass at their earlier sizes: 1,000 blocks of `BareMajorityTest`, 200 of renewals, and 2,000
withdrawals. Twelve mutations that undo the fixes of the previous review were applied together. The tests of the redraw, renewals,
withdrawals, account backing, the successor's headroom and the shared signature failed, as did `MempoolTest` with its accounts of 2 units.
The test of a former quorum's clock passed, because the bound by the chain's fact hid the other guard; it now has a height within that bound.
`SeatRetention` counted equivocations towards a redraw, and no longer does. It still allows a redraw at every conviction after the second,
because it cannot tell exactly when the chain has cleared its record.

**Left open.**

| finding | why it stays |
| --- | --- |
| A refunded payment makes the destination's operator post up to 125% of it, for no fee. | It loses nothing and gives no new power: completed payments already make it post 250% of their peak, for longer, at a fee of 1. An emptied account passes on successions. |
| An operator that moves a redeemed stake keeps its seats until each handover, and forfeits nothing for fraud meanwhile. | Only deterrence is lost, since a minority's fraud commits nothing. A fix must delay the account's order until the seats are gone, which needs a pending state for orders. |
| A refund of a plain payment that is found by payer and id takes the earliest such credit, if the payer has applied the id twice. | Nothing else names that payment. An entry from the history is exact, and the client guide says to check the amount. |
| Whoever runs a ledger with a fee of 0 can pay 2 million requests to its own wallet on another, for 90 days. Each source of that ledger is then limited to 4,096 unexpired paid requests. | Plain payments go on, and no status is false. It needs a price for state. |
| Payouts spread over 25 ledgers fill every block within their free allowances. | Ledgers take turns, and each class has reserved slots. |
| A batch row that is corrected while its earlier form is `unknown` takes another path of slots, so both can apply unless they meet in one slot. | They are different rows, and no run can see an unsaved signature. |

**Read and found sound**, which is no proof:

- Absence before every signature of a reused id, in single payments, attempts, refund slots, cancellations and batches; the clock's bounds.
- The ledger's single payment of a request, the proof of its expiry, the lookup id, and the paid requests in state roots and snapshots.
- The prefixes of format 3 against stored records, the size estimates with terms, and the switch of rules, which a leader can delay but not undo.
- The bound of each mempool class on replacement and revalidation, the certificate of a withdrawal in an open window, and conservation with fees.
- The redraw's record across handovers, freezes and restarts; the limits on successions and inherited liquidity; opening and rotating keys.

The TypeScript SDK was read only where the first finding led, and chain recovery only for its clock check.
