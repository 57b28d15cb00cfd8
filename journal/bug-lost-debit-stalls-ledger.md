# The loss of every copy of an update that others processed stalls the ledger, or breaks its channel

**Status:** open. The fix is designed, and its accounting is prototyped. None of it is in the product.

**Found by** an independent tester of the operator's tools.

## How it shows

The members of a ledger restore older backups on empty disks, its operator is gone, and the administrator forces a declaration.

- If the chain gets a certificate of the lost updates, it fixes a base that no log reaches. The certificate can come from an anchor, a withdrawal, or another ledger's nodes during the report window.
  The ledger never commits again, and no balance can be read. Its nodes log `base_waiting`.
- Otherwise the ledger resumes and reuses the sequence numbers of its void messages. Both ledgers then [refuse payments to each other](bug-voided-message-swallows-payments.md).

These tests are marked as expected to fail. All but the first are in `DivergedChannelTest`, and pause the other ledger during the report window.

| Test | Result |
| --- | --- |
| `LostStateScenariosTest.ledgerResumesAfterTheLossOfACreditedDebit` | The ledger stalls |
| `ledgerResumesAfterTheLossOfAnAnchoredUpdate` | It stalls without any debit, because its own anchor fixed the base |
| `payerOfAVoidDebitIsDebitedOnce` | The payee keeps 5, and the payer pays 0 |
| `payeeOfAVoidCreditIsCreditedOnce` | The payer on the other ledger pays 5, and the payee gets 0 |
| `paymentInFlightOnADivergedChannelIsRefunded` | A refused payment of 1,000 is never refunded |
| `channelReopensAfterAVoidDebit` | A later payment is not executed |

## Cause

A void update can have three effects outside its ledger: messages that a peer ledger processed, acknowledgements on which the peer deleted its own messages, and payments from the vault.
Nothing repeats them in the resumed ledger. So the chain must never go below a certificate, although only hashes of that state remain.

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

The peer's state never changes. The resumed ledger repeats exactly what the peer has seen, so both hash chains continue. Lost local payments stay lost, as `--force` says.

1. **Lower base.** `DeclareBase`, under the chain's key, names a certified update that a node holds, and the paid withdrawals above it. It is a separate transaction, because the stall shows only after the window has closed.
   The chain ends that update's epoch there, voids the later epochs, lowers `anchoredHeight`, and starts an epoch.
2. **Withdrawals.** Each listed withdrawal becomes a vault event, which the first update debits before any request. The chain checks that it paid the entry.
3. **Held channels.** After any declared base, the ledger's state marks every channel as held, also those without a record. A held channel takes no delivery and queues no message, not even the acknowledgement of `scanChannel`.
   This is a validity rule, because one message makes the repair impossible.
4. **Peer's cursors.** In its first update after that block, each peer emits a result with its inbound sequence and head, and its acknowledged sequence and head. It accepts no void delivery by then.
5. **Repair.** `ChannelRepair` carries that result's proof and releases the channel. It is empty if nothing was lost.
   The sent messages must lead to the peer's inbound head, and on to a `ChannelHead` under a void certificate. The received ones must lead to the peer's acknowledged head.
   A received credit is repeated unless a sent refund names it. Each repeated debit consumes its id, and each credit marks its payment request as paid.
6. **Shortfall.** The payer pays what it has. The void epoch's operator covers the rest from its liquidity, to which a forfeited stake is added instead of being burned.
   The wallet owes that amount, and its later refunds and credits repay it first. If liquidity or headroom is short, only that channel stays held until anyone adds liquidity.
   A withdrawal cannot wait like that, so `DeclareBase` must bring the liquidity that its list needs.

| Rejected option | Reason |
| --- | --- |
| Restart the channel at sequence 1, and settle the difference of totals | It cannot say which wallet pays or is paid |
| Renumber the messages that were queued after the base | The ledger may meanwhile accept a credit that a void message refunded |
| Record a deficit | Balances would exceed the vault, so the last wallet to withdraw pays |
| Hold all requests until every peer has answered | One stalled or dishonest ledger would stall this one |
| Put the payer's signature in every credit | It would prevent the forgery below, but costs every payment a signed request per message |

## Dishonest members

This is reasoning, and nobody else has checked it.

| Who | Attempt | Result |
| --- | --- | --- |
| A minority of either ledger | Forges or withholds a repair | It has no certificate, and any other member can send the repair |
| The peer's majority | Invents debits | They lack the void certificate |
| The peer's majority | Invents lost credits; void messages prove only their count | They need headroom, like any credit that it can send today |
| The peer's majority | Understates its cursor, or never answers | Only its own channel is affected |
| The resumed ledger's leader | Repeats a void debit that the peer never processed, or repeats one twice | The peer's cursor excludes the first, and the released channel the second |
| The void epoch's keys, with any ledger's majority | Certify invented debits afterwards, when they have no stake to lose | **Possible.** They could take the vault while the epoch ran, but not later. So the chain records void heads for `ENDED_EPOCH_BLOCKS` after the epoch's end, and later only with the administrator's signature. A repair needs that record |
| The resumed ledger's members | Hide their logs, so that the administrator lowers the base | Local payments above it are lost, as with `--force`. The command must ask every holder, and refuse if one serves the base |
| A payer | Spends its restored balance before the repair | The operator pays, and keeps a claim on the wallet. Deferring requests for up to 3 blocks while a channel is held leaves only slow peers |

## Next steps

Steps 1 to 5 fix the resumed ledger and can be released without step 6. They change the ledger's validity rules, so they need a new format once format 4 is released.

1. Let `SourceCertificates` store each source's newest `ResultProof` and `laterMessages`, instead of only its certificate. Every void delivery in the prototype's logs was already pruned.
2. Add the held mark to `LedgerState` and snapshots, the cursor result to `UpdateContext`, and an empty `ChannelRepair`. Then delete `DivergedChannels`' comparison, except for the timeouts of earlier formats.
3. Add the chain's record of void heads. Restore `ChannelRepairs` from the prototype, and add the checks of design item 5. It must return `INVALID` or `DEFERRED` where it now throws, and take a long repair in parts.
4. Have the peer serve the messages. Those that it received are in its pruned bodies. Those that it sent need a replay, which the prototype starts at genesis; a node needs a snapshot before the loss, or must store sent messages with its results.
5. Add the wallet's debt and the shortfall rule. The four tests of a resumed ledger should then pass. Add the prototype's failing rows and the table of dishonest members as tests, and let `Atomicity` and `Solvency` follow a repaired ledger.
6. Add `DeclareBase`, the withdrawal event and `chain declare-base`, from `Epochs.lowerBase`. An epoch's `end` can then change, so `FreezeHistory`, the archived epochs and the clients must not cache it.
   Test a holder of the void updates that returns, and two peers that both lost updates. This step may also end the stalls after the loss of [a base](bug-base-without-a-copy.md) or [a recent update](bug-lost-recent-update-stalls-ledger.md).
