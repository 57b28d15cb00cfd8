# The loss of every copy of a credited debit stalls the ledger, or breaks its channel

**Status:** open.

**Found by** an independent tester of the operator's tools.

**How it shows.** A cross-ledger payment completes. The source's members restore older backups on empty disks, and its operator is gone and listed in `lost_operators`. There are two outcomes:

| The destination's nodes | Result |
| --- | --- |
| run | They bring the debit's certificate to the report window, which fixes a base that no log reaches. The ledger never commits again, and no balance can be read. |
| are all paused during that window | The ledger resumes without the debit, so the amount exists twice. It uses the message's sequence number again. Both ledgers then [refuse payments to each other](bug-voided-message-swallows-payments.md). |

**Cause.** The destination has consumed a message of an update that no longer exists. It holds that update's header and its own messages, but not the other entries or the state.

**Why it stays open.** No rule can resume at that base, because only hashes of its state remain. Resuming below it is the second outcome, which creates money.
In the first outcome the nodes log `base_waiting`, with the missing heights and the operators that held them (`DivergedChannelTest.membersNameTheBaseThatNoPeerSends`).

**Test.** `LostStateScenariosTest.ledgerResumesAfterTheLossOfACreditedDebit` is marked as expected to fail. It shows the first outcome.
