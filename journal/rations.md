# Rationing what costs its sender nothing

## Problem

One client without funds filled a ledger with empty wallets in 382 s, and stored 113 MiB of rejections on each replica.
No test had a client that only consumes.

## Options

| option | verdict |
| --- | --- |
| Charge for opening a wallet | A first wallet has nothing to pay with. |
| Evict wallets that stay empty | Drops an acknowledged history, and makes an address that was handed out unpayable. |
| Do not save rejections | A rejection is what makes a failed payment final at once. |
| A fixed rate per ledger | The attacker takes every slot. |
| Fixed proof of work | 20 bits is tolerable in a browser, but 4 million wallets are then minutes on a GPU (an estimate). |
| A large free allowance, then work that grows within each block | Chosen. |

The work is in the id, so no record changed. Storage grows with the logarithm of the attacker's hash rate. An attacker who
spends more than an SDK's 24 bits in every block does keep `Open` out; a deposit still opens a wallet.

Transfers restore the allowance of rejections but not that of wallets. With one shared counter, an attacker on a ledger
with 1,000 payments a second would have opened 1,000 wallets a second.

A funded wallet's own slots are fingerprints in the replay window, which already expires, hashes and snapshots them.
