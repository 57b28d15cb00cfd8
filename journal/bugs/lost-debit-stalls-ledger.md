# The loss of every copy of an update that others processed stalled the ledger, or broke its channel

**Status:** fixed. [ledger.md](../../docs/ledger.md#repair-after-a-declared-base) has the rules, and [What remains](#what-remains) their conditions in format 4.
Format 5 changes the rules for [an outdated target](outdated-target-creates-money.md), [unacknowledged credits](completed-request-refunded.md) and [silent peers](d2-silent-peer-blocks-requests.md).

**Found by** an independent tester of the operator's tools.

## How it showed

The members of a ledger restore older backups on empty disks, its operator is gone, and the administrator forces a declaration.

- If the chain got a certificate of the lost updates, it fixed a base that no log reached. The certificate could come from an anchor, a withdrawal, or another ledger's nodes during the report window.
  The ledger never committed again, and no balance could be read.
- Otherwise the ledger resumed and reused the sequence numbers of its void messages. Both ledgers then [refused payments to each other](voided-message-swallows-payments.md).

These tests were expected to fail, and now pass with unchanged assertions. The first two have the added step `declare-base`. All but the first are in `DivergedChannelTest`.

| Test | Former result |
| --- | --- |
| `LostStateScenariosTest.ledgerResumesAfterTheLossOfACreditedDebit` | The ledger stalled |
| `ledgerResumesAfterTheLossOfAnAnchoredUpdate` | It stalled without any debit, because its own anchor fixed the base |
| `payerOfAVoidDebitIsDebitedOnce` | The payee kept 5, and the payer paid 0 |
| `payeeOfAVoidCreditIsCreditedOnce` | The payer on the other ledger paid 5, and the payee got 0 |
| `paymentInFlightOnADivergedChannelIsRefunded` | A refused payment of 1,000 was never refunded |
| `channelReopensAfterAVoidDebit` | A later payment was not executed |

## Cause

A void update can have four effects outside its ledger: messages that a peer ledger processed, acknowledgements on which the peer deleted its own messages, withdrawals that the vault paid, and anchors that moved money through the pool.
Nothing repeated them in the resumed ledger. So the chain could never go below a certificate, although only hashes of that state remained.

## Earlier attempt and review

The commit "Repeat a void debit from its destination's copy", which the next one reverts, had the destination return the void delivery. It worked only if the payer still had the amount, and needed a new ledger format.
It no longer works, because logs now drop delivery proofs.

An independent check **rejected the issue as a limit**. A forced declaration already accepts lost payments, so it could name a lower base, and the operator's stake or liquidity can cover a payer that lacks the amount.

## Prototype

It is the commit "Prototype a lower base and the repair of a channel", which the next one reverts. `RecoveryPrototypeTest` stalls ledger 0 for 12 blocks, lowers its base, and prints the outcome.
The entry `ChannelRepair` repeats the void messages of both directions in causal order, in the first update. The test builds it by replaying the peer's log. No proof is checked, the nodes are honest, the quorum size is 3, and there is one seed.
The simulator's invariants do not follow a ledger that lost a commit, so the table reads balances and vaults.

In all 12 runs the ledger had a leader one block after the new base, with no change to synchronization or signing.

| Lost updates | Lower base only | With the repair |
| --- | --- | --- |
| A credited debit of 5 | The amount exists twice; the channel is closed | Debited once; the channel is open |
| The same, paid to the pool | Also, the vault is 5 below the reserves | Debited once; the vault equals the reserves |
| An acknowledged credit of 5, drawn from the pool | The amount is lost; the channel is closed | Credited once; the channel is open |
| A debit, while a payment of 1,000 that needs a refund is in flight | | Refunded |
| The same, but the repair comes 8 blocks late | | **Fails.** The refund has taken the sequence number |
| A debit, and the local payment that funded it | | Liquidity covers the missing 51; the vault equals the reserves |
| The same, and the peer refunded the debit | | **Fails.** The payer keeps the 51 |
| A debit, which the wallet submits again | | Debited once, but only because the node finds the id in its history. `Ledger.checkRequest` admits it |
| A paid withdrawal of 500 | | **Fails.** The wallet keeps 500, and the vault is 500 below the reserves |

So a lower base must not be released alone: it replaces a stall with created money and a vault that cannot pay every balance.

## Design

The peer's state machine does nothing new. The resumed ledger repeats exactly what others have seen, so both hash chains continue. Lost local payments stay lost, as `--force` says.

1. **[Lower base](../lower-base.md).** `DeclareBase`, under the chain's key, names a certified update that a node holds, and the paid withdrawals above it. It is a separate transaction, because the stall shows only after the report window has closed.
2. **Hold.** Any declared base is a vault event, which holds every channel. This is a validity rule, because one message makes the repair impossible. For the same reason the epoch's first update cannot name an earlier block.
3. **Cursor.** A majority of the peer's members signs its inbound and acknowledged heads. They cannot change after the declaration's block: no void epoch is live, and a held channel proves nothing.
4. **Messages.** The ledger repeats both directions in the order that their acknowledgements give. A received credit is repeated unless the next sent message refunds it.
5. **Advance.** A wallet that lacks the amount borrows it from the headroom, and its inflows repay it. So the order of the channels' repairs changes no final balance.
6. **Pool.** An anchor whose `paidToPool` is below the vault's gets the difference back. A void draw needs no rule: the ledger books it and pays it back.

If both ledgers of a channel lose updates, at most one has anything to repeat. Otherwise each one's surviving state would follow a message that the other sent after its own surviving state, which is a cycle in time.
So a cursor below the acknowledged message releases the channel, and members sign cursors while their own channels are held.

### What the review of the first design changed

| First design | Now | Reason |
| --- | --- | --- |
| Each peer emits its cursor as a result, in its first update after the declaration | Its members sign the cursor on request | The result needs an event for every ledger and a lookup in the history. Its certificate outlives its epoch, so retired keys could forge it, and it is stale if the peer then loses updates |
| The chain records void heads, which the peer's nodes submit | The entry carries the void proof. `approve-repair` replaces a late or missing one | No state on the chain and no submitter. The administrator's signature was needed in both |
| `DeclareBase` brings the liquidity for its withdrawals | The ledger records a deficit, and stops outflows until it is covered | The chain knows no balance, so it could not check that amount. The first design rejected a deficit because the last wallet to withdraw would pay; now no wallet withdraws |
| A forfeited stake covers shortfalls | Only liquidity does | It arrives 30 blocks late, and only after a conviction |
| Nothing for the pool | Item 6 | A void history pays 5 to the pool and then receives 5. Its repair nets to 0, so the vault stayed 5 short. Without the rule 29 of the property test's 60 seeds fail |
| Parts carry the hashes of all later messages | A stack of checkpoints in the state | One update holds under 400,000 hashes, which an old backup exceeds |

| Other rejected option | Reason |
| --- | --- |
| Restart the channel at sequence 1, and settle the difference of totals | It cannot say which wallet pays or is paid |
| Renumber the messages that were queued after the base | The ledger may meanwhile accept a credit that a void message refunded |
| Hold all requests until every peer has answered | One stalled or dishonest ledger would stall this one |
| Put the payer's signature in every credit | It would make the void certificate unnecessary, but costs every payment a signed request per message |
| New entry types for an advance | Released SDKs could not read that wallet's history |
| An advance as a local `CREDIT`, and its repayment as a `DEBIT` | Clients require the other half of a local transfer, and a merchant would count the credit as a payment |
| No debt: the operator bears each shortfall | A wallet that is paid on one channel and pays on another would gain by the order of the repairs, and keep the advance after a refund |
| Let a repair exceed the headroom, as a deficit | The peer's majority could invent credits of any size |

## Dishonest members

| Who | Attempt | Result | Test in `ChannelRepairTest` |
| --- | --- | --- | --- |
| A minority of either ledger | Forges a cursor or a void proof | It lacks the signatures | `AuditorTest.findsARepairWithoutValidSignatures` |
| The peer's majority | Invents debits | They lack the void certificate | `refusesACursorWithInventedDebits` |
| The peer's majority | Invents lost credits; void messages prove only their count | They need headroom, like any credit that it can send | `inventedCreditNeedsHeadroom` |
| The peer's majority | Understates its cursor, or never answers | Only its own channel is affected, after 3 blocks without spending | `heldChannelProcessesAndQueuesNoMessage` |
| The resumed ledger's leader | Repeats a debit that the peer never processed, or one twice | The cursor excludes the first, and the released channel the second | `refusesMessagesThatDoNotLeadToTheCursor` |
| The same | Uses an old cursor, or sends before the hold | The update is invalid | `refusesAStaleCursor`, `firstUpdateCannotPrecedeTheDeclaration` |
| The keys of an epoch before the base, with any ledger's majority | Certify invented debits | Their certificate does not count | `refusesACertificateOfAnEpochBeforeTheBase` |
| The void epoch's keys, with any ledger's majority | The same | Possible for 30 blocks after the ledger resumes. They could take the vault while their epoch ran | `lateVoidCertificateNeedsTheAdministratorsApproval` |
| The resumed ledger's members | Hide their logs, so that the administrator lowers the base | Local payments above it are lost, as with `--force`. The command asks every holder first | |
| A payer | Spends its restored balance before the repair | It can only if the peer takes over 3 blocks. It then owes the advance | `repairWaitsForLiquidityThatCoversTheShortfall` |

## Tests and cost

`NetworkPropertyTest` rolls back 4 ledgers at random, about 11 times a seed, also both ends of a channel and during a repair. It then requires the supply, each vault, and one outcome per debit.
It has 60 seeds, and passed 2,000 once. Without the hold, the void refusals or the void withdrawals, all 60 fail.

An ordinary payment pays for a few tests of empty maps, and nothing more is stored. `LedgerBenchmark 5000 100`, three alternating runs of which the last three rounds count, on a shared machine:

| | Debit | Credit |
| --- | --- | --- |
| Before | 4.1 to 5.0 µs | 3.0 to 3.6 µs |
| After | 4.1 to 4.8 µs | 3.0 to 3.3 µs |

## The node

| Problem | Chosen | Rejected |
| --- | --- | --- |
| The peer has deleted its acknowledged messages | `ChannelHistory` derives them from stored bodies and results, scanning backwards | A replay needs a snapshot from before the loss. Storing them would add a row to every payment |
| The peer chooses the number of messages | The requester spools them to its store, and hashes them in slices | In memory, a dishonest peer or a day-old backup exhausts the heap |
| Pages can be verified only at the end | One server at a time, with a time limit that doubles | Asking all members at once multiplies the spool by 5 |
| A leader omits the repair | Every replica fetches, and members time an applicable step | Forwarding steps needs another message, and a successor needs the lists anyway |
| The comparison of heads | It stays | Formats 1 to 3 need it, and without it the peer debits new payments that stay open while a repair waits |

Three first attempts failed in tests:

- Only the peer's current members were asked for the void proof. When both ledgers lost updates, their members were new, and 6 of 8 seeds stopped at a held channel. Former participants now answer from their stores.
- The derivation took a repair step's whole lists as history. A later cursor can replace the target, so 8 of 60 property seeds derived a wrong message. It now takes only the executed prefix.
- The test of the members' timer passed without the timer, because each dropped message reset the leader's connections.

In the simulator, `ChannelRepairTest` has the prototype's rows, `DishonestRepairTest` the lies of both ledgers' nodes, and `RandomLossTest` restores all 8 nodes from backups of different ages under random traffic.
That passed 59 of 60 seeds once, with no approval; in the other, `declare-base` refused the members' differing answers, and the test now repeats the command. All use quorums of 3. The longest repair has 9,216 debits per direction.

The stored proof replaces the stored certificate of each source, so a delivery writes no further row. `4ff6c754` and `5921f83c`, which has other changes too, ran alternately on 16 idle cores with `benchmarks/ramp workloads/efficiency.json 5000:4 15000:10 20000:20`:

| At 20,000/s | Before | After |
| --- | --- | --- |
| Server CPU per transfer | 586; 591; 603 µs | 589; 597; 606 µs |
| p50 | 117; 70; 74 ms | 78; 82; 71 ms |
| p99 | 287; 151; 147 ms | 179; 172; 141 ms |

## What remains

- **A lost local payment has a cost if its payee passed the money on.** The payer has it back, and the payee owes an advance that it may never repay. The liquidity bears that, first that of the base's operator. No rule can do better, because no record names the payer.
- **Some waits need a person.** A channel stays held while the headroom is short, while no member of the peer holds the history of its messages, and after 30 blocks or without the void proof until `approve-repair`. The administrator then trusts the peer's head.
- **A peer with a dishonest majority can use disk space.** It can state millions of lost credits and serve them. The spool stops at the first level of a filling disk.
- **Until a peer answers**, its void payments are counted on both ledgers or on neither, and the audit fails.
- **A channel that diverged before format 4** has reused its sequence numbers, so it stays closed.

## Independent check

A tester that wrote none of the repair found three bugs, which are fixed.

| Bug | Fix | Test |
| --- | --- | --- |
| While a channel was held, a lost debit was proven `expired` or its id was cancelled, and the repair then debited it. A payer that paid again paid twice. A paid payment request read as `expired` too | An `Absence` names the held channels, and a `Cancel` waits | `HeldChannelAnswersTest`, and one in each SDK |
| After a redraw, `declare-base` voided proven updates that only former members held | [The highest proven head of any participant](../lower-base.md#which-update) | `LoweredBaseTest`, `DeclaredBaseTest` |
| One member of the peer could store a frame-sized memo per lost message on every replica | The spool ignores an oversized memo | `DishonestRepairTest.oversizedMemoIsNotSpooled` |

Refusing every absence during a hold was rejected: one stalled peer would stop all batches and chosen ids. A lower stated chain height cannot separate the proof of an expiry from the lookup before a signature.

**Without a lost update**, by reading and by `RepairPenaltyTest`, no dishonest party gains money or deposes an operator:

- Only the administrator's declaration holds a channel, and a repair entry for any other channel is invalid.
- A repeated debit needs a certificate above the base. None exists, so the peer's majority can only keep its channel held, or ask for an approval. The guide said that `audit` checks such a head; it does not, and the guide now says what an approval risks.
- Only an anchor at or above the anchored height gets pool payments back, and an honest `paidToPool` never falls.
- The memo of a withdrawal is in its redacted form, so nobody can remove it to have it paid.
- A second `DeclareBase` names a base that the ledger no longer awaits. Anyone can repeat an approval for 10 blocks, which only restores a head that the administrator has signed.

| Left by design | Verdict | Test of what is guaranteed |
| --- | --- | --- |
| Liquidity advances a debit whose funding is lost | **Impossible to avoid.** The payee's ledger has spent the money, and no copy names the wallet that funded it. Debiting any other wallet would take from a bystander | `ChannelRepairTest.payerOwesWhatALostLocalPaymentFunded` |
| No cancellation, and no proof of such an expiry, until the release | **Impossible to avoid.** Only the peer knows which ids were debited, and an id's date is its client's claim. A peer that never answers makes the wait permanent | `HeldChannelAnswersTest` |
| Void keys and a peer's majority invent debits for 30 blocks | **Outside the brief.** It needs two quorums without an honest majority | `ChannelRepairTest.refusesACursorWithInventedDebits`, `lateVoidCertificateNeedsTheAdministratorsApproval` |
| A channel that diverged before format 4 stays closed | **Outside the brief, but not impossible.** An earlier release did that damage, and this one cannot. Both logs survive, so a tool could settle the two versions, but formats 1 to 3 kept no proof of a delivery, so it would trust the peer. A later declaration holds that channel for good | `FreezeHistoryTest`, `DishonestRepairTest.majorityThatUnderstatesTheCursorAffectsOnlyItsChannel` |

A void update also loses the record of its ids and of its paid payment requests. The first verdict was that both may be used a second time until the repair, because refusing all requests would let one stalled peer stop the ledger.
A second review, by a model that wrote neither the repair nor that verdict, found:

| Claim | Verdict |
| --- | --- |
| A second payer can pay a request whose payment is lost | **Avoidable, and fixed.** Only payments with `terms` need to be refused. While any channel is held, a local one is rejected, and another ledger's is refunded, as `LEDGER_FULL`, a reason that released SDKs know. A local one was first deferred, until a seed failed `EscalatedCallsAreDecided` beside a ledger that stayed frozen. A credit that waited would block its channel. `ChannelRepairTest.requestWhosePaymentIsLostTakesNoSecondPayment` failed without the rule. **Cost:** a peer that never answers stops this ledger's payment requests, as it stops its cancellations. Plain payments continue |
| A wallet can use a lost id again | **Holds, and is narrower than stated.** A repeat of the same payment, batch row or refund names the held channel, and waits. It takes the wallet's signature on a different payment under that id, which normally gets a conflict. Any id may be a lost one, so an exact rule stops every request until the last peer answers |
| A stalled peer delays cancellations and proofs of expiry | **Holds.** The ledger has the same state whether or not the peer processed a debit under the id, and a `Cancel` names no recipient. Proofs of expiry wait only for the recipient's channel. The administrator cannot yet release the channel of a peer that never answers; that is possible, and not built |
| `longRepairOutlastsItsLeaderAndARestartOfEveryNode` now drops the proposals of later parts | **As strict.** It keeps its workload, seed and assertions, and still restarts the leader between two parts |

| Other runs | Result |
| --- | --- |
| 72 seeds in which every node restores a backup, with quorums of 3, 5 and 7; three quarters with a second loss, from the same backups or from ones taken during the repair | No violation of safety. 5 waited for an approval, because the former members that held the void proof had deleted their copies; they pass with it |
| 109 more with approvals, 51 of them with a liquidity of 1,500 | 108 pass. In the other `declare-base` refused members that were still copying |
| A deficit beside two held channels; 21,520 lost messages; a returning holder whose snapshot is above the base | Repaired, and every invariant holds |
| 12 real nodes with quorums of 5, which start from a checkpoint, with the current SDKs and those of 0.3.0 | A batch pays only its lost local row again, repeated ids pay nothing, statements verify, and the audit passes |
