# The loss of every copy of a credited debit stalls the ledger, or breaks its channel

**Status:** open.

**Found by** an independent tester of the operator's tools.

**How it shows.** A cross-ledger payment completes. The source's members restore older backups on empty disks, and its operator is gone, and the administrator forces a declaration. There are two outcomes:

| The destination's nodes | Result |
| --- | --- |
| run | They bring the debit's certificate to the report window, which fixes a base that no log reaches. The ledger never commits again, and no balance can be read. |
| are all paused during that window | The ledger resumes without the debit, so the amount exists twice. It uses the message's sequence number again. Both ledgers then [refuse payments to each other](bug-voided-message-swallows-payments.md). |

**Cause.** The destination has consumed a message of an update that no longer exists. It holds that update's header and its own messages, but not the other entries or the state.

**Why it stays open.** No rule can resume at that base, because only hashes of its state remain. Resuming below it is the second outcome, which creates money.
In the first outcome the nodes log `base_waiting`, with the missing heights and the operators that held them (`DivergedChannelTest.membersNameTheBaseThatNoPeerSends`).

A payment that is in flight between the two ledgers when the message is lost can also be debited and never credited.

**Failed attempt**, for the second outcome: the commit "Repeat a void debit from its destination's copy", which the next one reverts. The destination returns the void delivery from its log. The source checks that it continues its own hash chain, and debits the senders again.

| Case, in the simulator | Result |
| --- | --- |
| The payer still has the amount | The debit is repeated, the amount exists once, and the channel reopens |
| The payer spends the restored balance before the destination answers | Nothing is left to debit |
| A lost payment within the ledger had funded the payer | Nothing is left to debit, and no copy says whose money it was |

Holding all spending until every ledger has answered would close the second case, but no rule closes the third without charging somebody else. The attempt would also not apply if the destination's nodes had only snapshots.
It was reverted although it fixes the first case, because it adds a validity rule: by their code, members of 0.3.0 would call that update invalid and convict an honest leader. It needs a new ledger format.

**Tests.** These are marked as expected to fail. All but the first are in `DivergedChannelTest`, and pause the other ledger during the report window.

| Test | Result |
| --- | --- |
| `LostStateScenariosTest.ledgerResumesAfterTheLossOfACreditedDebit` | The ledger stalls |
| `ledgerResumesAfterTheLossOfAnAnchoredUpdate` | It stalls without any debit, because its own anchor fixed the base |
| `payerOfAVoidDebitIsDebitedOnce` | The payee keeps 5, and the payer pays 0 |
| `payeeOfAVoidCreditIsCreditedOnce` | The payer on the other ledger pays 5, and the payee gets 0 |
| `paymentInFlightOnADivergedChannelIsRefunded` | A refused payment of 1,000 is never refunded |
| `channelReopensAfterAVoidDebit` | A later payment is not executed |

## Independent check

**Rejected as a limit.** The argument shows that the lost entries cannot be restored. It does not show that the ledger must stall for good, or that money must exist twice.

- The stall locks every balance of the ledger, although the backups hold all but the last updates. A forced declaration already accepts the loss of payments. It could also name a base below one that nobody can serve.
- The reverted attempt fixed the first case, and was dropped only because it needed a new ledger format. Format 4 removed that objection.
- The other two cases must charge somebody, and the operator's stake and liquidity exist for that. The destination's certified delivery proves the amount, so the source can book it against them, or record a deficit.

None of this was built. The issue stays open.
