# Checkers that declare a loss

**Problem.** Release 0.4.0 lost payments only on the recovery path, and no checker had taken it under a strict rule. The simulator's administrator declared nothing that could lose a commit, and a script that allowed a loss allowed any.

**The rule** comes from the issue and not from the product's search: a completed payment may vanish only if no surviving disk of a running node holds it, or two valid branches conflict, and the command said so.

## Decisions

- **What a node holds is read once, right after the disks are lost.** Reading it at the declaration would excuse a node that deletes its copy in between.
- **The simulator reads the stores, and the black-box checker infers.** From outside, the signers of a payment's certificate and the node that answered have it. That misses other holders, and takes the command's word for a conflict.
- **The simulator judges committed payments, not only those that a wallet saw completed.** That includes an update whose certificate no node has collected.
- **Wallets abandon their calls when a base voids commits.** A call may wait for a void debit, whose channel sequence is used again. Each completed payment is sent again at the end instead.
- **One running node keeps each ledger's genesis.** Without it the wallets do not exist, and no traffic can follow.
- **The administrator postpones steps, and omits none.** A first version could skip the salvage for good, and so blamed 0.4.0 for waits that the runbook ends.
- **Not covered:** dishonest nodes beside lost disks (`OfferedUpdatesTest` scripts some), missing liquidity, `waive-repair`, `--withheld`, and in the simulator `--keep`.

## Results

On 22cc4dc4, with the commands ported, 4 of the first 40 seeds void a payment that a running node holds, and one refunds a completed payment.

Of five runs of the black-box checker on that release, four passed, and one failed because a payment after the recovery expired; its cause was not traced. A run draws only one loss, so it finds far less than the seeds.

On the rewritten declaration, the new seeds found three bugs, and the ordinary seeds a fourth:

| bug | rate | state |
| --- | --- | --- |
| `declare-base` kept an abandoned branch with a withdrawal, and also repeated its paid copy, so the wallet was debited twice | 1 seed in 200 | Fixed |
| An abandoned branch at the lost base's height made `declare-base` refuse for good | 1 in 250 | Fixed |
| [A competing payment gets the completed one refunded](bugs/competing-payment-refunds-completed-one.md) | once | Open |
| Serving a replaced store crashed a node that had skipped blocks | once | Fixed |

A later run of some thousand seeds had five failures:

| seeds | cause | state |
| --- | --- | --- |
| 51001263, 51003170 | [Declarations in one block](bugs/queued-declarations-hide-loss.md) named no loss | Fixed |
| 51001511 | [A lowered base diverges a channel](bugs/lowered-base-diverges-channel.md) | Partly fixed |
| 51001444 | The checker. One block lowered a base and returned a redeemed stake, which redraws the quorum. `SeatRetention` spent that redraw on the lowered base's epoch, whose members had not changed | Fixed |
| 51003121 | The checker. A status keeps reporting a void update that a replaced store has certified as its `backfillHeight`, so that nobody deletes the store. `Liveness` took that for an unfinished backfill | Fixed |

Four runs on real processes passed, with quorums of 3, 5, 5 and 7. In two of them 72 and 96 completed payments vanished as the commands had said, and no running node held them.
