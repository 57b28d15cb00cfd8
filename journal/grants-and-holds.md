# Grants, holds and splits

**Problem.** A subscription, a checkout and a marketplace's payout could not be built: only a wallet's own key could spend, and nothing could be reserved.
[docs/grants.md](../docs/grants.md) has the rules. The ledger gains one record, two actions (`CreateGrant`, `EndGrant`) and one field of `Request`. A hold is a grant with a flag, and a capture is a `Transfer`.

## Ids

A wallet has one set of ids. A merchant who could sign any of them would use up the id of the owner's next payment, and a payer who leads its ledger would use up that of each capture.

| option | verdict |
| --- | --- |
| Ids per signer | A receipt and an absence name no signer, so one id could be proven both paid and rejected. |
| A prefix from the grant's key | The first design. A shop has one key and two orders of one customer, and a delayed capture of an ended hold would hit the next one. |
| **A prefix from the wallet, the key and the grant's id** | Chosen. A scope is never reused. The id alone names the grant, so refunds and repairs need no new field, and a history shows it. |
| Version 7 ids with the scope in the low bits | They would need no history, but leave 12 bits per millisecond for a caller's id. |

The cost is that a grant's ids need the index, and a lookup before signing. A scope has 59 bits of hash. A payer who chooses both grant ids finds a collision in about 2^30 hashes,
so the ledger compares the grant's id and key too. Scoped ids are reserved only while the grant exists, since a released program may use any 128 bits as an id.

**Any key may sign in a scope of its own, and gets `NO_GRANT`.** Answering `UNAUTHORIZED` after the end would need tombstones, or a repeated final capture could not read its outcome. Now the right to sign and to read
needs no state, the refusal has a proof and uses up the id, and ending a grant cannot make an escalated request inadmissible. Such rejections use the shared quota, as those of absent wallets do, and never the wallet's own.

## State

| option | verdict |
| --- | --- |
| Fields in `WalletState`, and new entry types | The least code, but released clients could no longer read a wallet once anyone with its key had created a grant. |
| An extra sibling in the wallet's path | A path does not show its depth, so a node could hide all grants. |
| A dense tree beside the wallets | 64 bytes per wallet, and the first grant would hash all of them in one update. |
| **A sparse tree by wallet index** | Chosen. A fixed position proves an empty list, at 27 hashes per changed wallet and one per update. |

Expiry is a comparison with the update's time, so it frees money at once. Rows are removed later, 256 per update.

## Fees

| option | verdict |
| --- | --- |
| Fees count against the limit | A mandate for 1,000 could not pay 1,000. |
| A capture's fee must be available | The payer blocks the capture by emptying the wallet. |
| Fees are unlimited | A merchant and an operator drain the wallet with payments of 1. |
| **A hold reserves four fees, and a period's fees may reach the limit** | Chosen. It needs no option. |

## Refunds

A refund of the previous period must not raise the current one. A credit carries only its chain height, which is ambiguous in the block of the boundary. So a grant keeps, per destination, the first channel sequence of its period.

## Theft

A recovery that ended holds would let every payer cancel them. A thief who can create a hold could pay the same money away, so the hold adds no loss, provided that it cannot claim later income
and does not block the wallet. It is funded at its creation, and after a recovery it no longer counts towards the wallet's 256.

## Repairs

A repeated debit counts against its grant. A grant without a payee may have lost payments on any held channel. Its payments first waited for the last release. In the first 60 seeds, one failed
`EscalatedCallsAreDecided`: an unrelated ledger that was stalled blocked them without end. They are now rejected.

That rule first spared grants that were newer than the declaration. But a lost grant that is created again has the same scope, and could spend its limit before the repair repeated its lost payments.
It now covers every grant without a payee, so a peer that never answers stops all of them. Refusing creations instead would also stop holds, and make every lost grant miss its repeated debits.

## Hash locks and splits

The preimage starts the memo. It needs no field, and the payer learns it from the history, which an atomic swap needs.

A split is a batch with one atomic part, so the same id with and without `--atomic` pays each row once. That part has no claim for clients of 0.3.0, because a claim is a rejected row.

## Results

**Plain transfers** pay one test of the id's version and one of a bit set. `LedgerBenchmark 5000 500 1` on a busy machine, before and after the commit, in µs of the leader's CPU per debit:
6.06, 6.34, 6.00 and 6.00 against 5.88 and 5.41. Two further runs of the new code were cut off by a timeout, so this shows only that no cost is visible. Payments under a grant were not measured.

**Mutants.** `GrantLimits` follows the committed results with its own arithmetic. `tools/check_simulator_mutants.py --only ^grant --count 150` finds all 11, at seeds 8 to 76.
The refund that raises the next period first survived: random bursts rarely put a refund between two payments of a new period. The traffic now aims at the first boundary, and seed 57 finds it.

**Release `0d0bfe35`,** on a real cluster, read the balance and history of a wallet with a hold and a grant, paid from it, was refused the held money, and verified a capture's receipt.

## Independent test

No payment was lost, and no limit was exceeded. Each of these defects has a test:

| defect | fix |
| --- | --- |
| A key change restarted the timers of all its wallet's escalated requests. A payer who leads its ledger could censor a capture until the hold expired. | A grant's request keeps its timer. |
| On a chain with short blocks, a hold outlasted the [notice of a fee](fee-changes.md). | The notice follows the block interval. |
| A refund returned its fee to the hold, even if the available balance had paid it. So a payee could double what its hold reserves. | A row stores its first reserve, which bounds that. |
| A thief's hold could spend the recovered wallet's later income on fees, up to its amount. | It pays only its reserved fees. |
| Each recovery gave a wallet 4 more of a ledger's last rows, up to 512. | At most 8. |
| Before a hold exists, its payer can save a rejection under a capture's id, if it guesses that. The payee reported `insufficient_funds`. | It is a conflict. |
| An owner's id in an open scope ended as `unknown`. | The SDK refuses it before signing. A node's refusal could not be final, since the grant may end. |

**`ledger_full` during a repair** is right: it moves nothing, and an id whose debit was lost waits for its channel instead. But the invariant accepted it at any time, and now only while a channel is held.
The invariant also follows void updates, and `RandomLossTest` repairs ledgers with grants and changed fees. The simulator's grant keys now use request tags.

**Without result,** on real processes: concurrent final captures and their repeats; one batch id with and without `--atomic`, at once and from release `0d0bfe35`; 8,000 payments that raced for two limits while the leader was killed;
a recovery with 256 grants and holds; a grant's key on the REST routes. The [black-box checker](../docs/promises.md) now races for grants and holds, and sends splits.

**What remains.**

- A payer can [use up a capture's id](bugs/payer-uses-guessed-capture-id.md) that it guesses.
- A [flood](bugs/grant-flood-fills-table.md) can limit every wallet to 4 open grants and holds.
