# Wallet recovery

## Problem

A wallet that has only its key, after a month offline and several takeovers, must learn its balance and whole history
from an operator that it does not trust.

## Options

**Replay the ledger**, as in Bitcoin Deposits. It needs no extra structure and checks the quorum as well. But an average
ledger at peak load takes 50 transfers a second, about 130 million in a month, and the wallet would download them all.

**One certificate and the wallet's own entries** (chosen). Each wallet's entries form a hash chain. Its head and the
balance are a leaf under the state root in every header. One certificate of the current quorum and one Merkle path then
prove the balance, and the hash chain proves that no entry is missing or reordered.

## Cost

Every replica updates a Merkle tree of wallets for each update. The wallet relies on the quorum's honest majority
instead of checking execution itself; a full replay remains available to auditors. The figure above is arithmetic.
