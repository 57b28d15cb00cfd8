# Changing a ledger's fee

**Problem.** The fee was fixed at a ledger's opening, for every successor too. Refunds, acknowledgements, repairs and replays all read that one value, and released SDKs sign the route's fee as their maximum.

| option | verdict |
| --- | --- |
| A request of the operator's wallet | Routes, the ledger list and clients would not learn the fee without a read of the ledger. |
| A vault event, and the fee in the ledger's state | Each credit would have to carry its fee until it is acknowledged. |
| **An append-only list in the chain's record** | Chosen. A credit has the chain height of its debit, so the fee is a function of that, and the ledger needs no new state. |

Released SDKs cannot decode the list, so a route omits it and shows the highest fee from 3 blocks ago to 120 ahead. They refresh a route every block, so a request that is signed just before an increase still applies.

**Notice.** An increase takes 31 days, so that it is known when any hold that it affects is created, and to a customer who is offline for a month. It first was 267,840 blocks at any interval.
With blocks of 1 s, a payer who was the operator could then have raised the fee past a hold's limit on fees, and so cancelled the hold. The chain now divides 31 days by the genesis' interval.

**Tests.** The simulator sets a notice of 4 blocks, and changes fees in a third of its rounds. On real processes, with a notice patched to 100 blocks, the commands of release `0d0bfe35` made 45 payments across an increase without a rejection.
They also withdrew, deposited and read a history, and the audit passed after a decrease and a restart.

**Grants.** A grantee chooses the `maxFee` of its payments, and a period could spend four current fees. With a changing fee, a merchant and an operator could have drained the wallet.
A grant now fixes its limit on fees at its creation, which has a `maxFee` of its own.
