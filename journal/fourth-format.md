# Format 4: prunable bodies and `MultiTransfer`

Released SDKs refuse unknown fields, so `Header`, `WalletState`, entries, proofs and problem codes keep their encodings. New state goes under the
right child of the state root, which a wallet's path shows only as one sibling. `EarlierFormatsTest` pins the heads and snapshots of formats 1 to 3.

## The body

**Problem.** Delivery proofs and read nonces matter only until an update commits, but the body hash covered them, so every replica kept them for ever.

| option | verdict |
| --- | --- |
| A record of its own for the core | Every reader of stored updates (replay, backfill, audit) would need a second path. |
| **A pruned body is an `UpdateBody` with `evidenceHash` set** | Chosen. One type and one executor. The risk is that it passes for a proposal, so `hasMatchingBody` is false for it and its deliveries have no signature checks. |

A pruned replay takes `readsRoot` from the header and extends the channel's head message by message. A body without evidence is never pruned, and so stores no extra hash.
Hashing the core encodes a body once more than format 3 did; `LedgerBenchmark 5000 100` could not resolve that cost on a loaded machine. In three alternating runs a debit took 4.1 to 7.2 µs before and 4.5 to 5.9 µs after.

**The block hash** is in every core, not only in those that raise the chain height: it also marks the format of a body, and consecutive bodies repeat it.
A mismatch first meant no verdict in every case. That spared a leader that rewinds the chain height, which `newEpochCannotRewindTheChainHeight` caught; such an update is invalid on every chain, and is still executed and convicted.

Format 3 left the upgrade to the leader. A dishonest operator could then keep a new ledger on the old rules, under which a delayed recovery reinstalls a key. So nodes also drop an update without a block hash at a block of format 4.

## `MultiTransfer`

**Problem.** Clients built locks from rejected transfers, so that concurrent runs of a batch paid no row twice. With many rows under one id, the ledger's own rule that an id applies once is the lock.

| question | choice | rejected |
| --- | --- | --- |
| Who picks a row's id? | The client | An id derived by the ledger would not be the slot id under which an earlier release paid that row. |
| What does a used row id do? | The request is inadmissible | A rejection must be a function of the state, which forgets ids. |
| What proves a part? | One `RowOutcomes` with the whole request | A list of row ids is 16 bytes a row in place of about 75, but a client then needs 256 more proofs to learn what was paid. |
| How do rejected rows count? | Each is an unpaid result, and each debited row offsets one | Counting the request once lets a wallet store 256 times its quota. Without the offset, a flood of rejections would stop any payroll with 17 unopened recipients. |

**Escalation.** A member watches 64 escalations, and an honest leader must fit those of all members into its next update. Seven members with 64 full parts each would need 28 updates, so they could accuse it of an omission.
So a member forwards and times one part at a time, and the leader keeps one per member. Rows have their own limit of 4,096 per update, so that they displace no escalated request.
Two costs follow: the largest delivery shrinks from 8.6 to 7.8 MiB, and members stop timing a debit once its channel holds 8,192 unacknowledged credits, in place of 12,288.
A wallet that is served only by escalation gets one part per member and tick.

**Tests.** `MultiTransferTest` compares 50 random requests with the same rows sent as separate transfers. `MultiTransferScenariosTest` covers the nodes, and the simulator's random traffic sends competing parts under one id.
