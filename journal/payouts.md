# Payouts, orders and block space

## Payouts
Only the client submitted a payout, so a withdrawal during a chain outage was never paid. Its proof could also exceed 32 KiB, and a quorum that had left 1,000 blocks ago could forge one. Tests had always used a running chain, a short proof and the current epoch.

Ended epochs now pay for 30 blocks, which needs another proof for older entries.

| Option | Judgment |
| --- | --- |
| Headers up to a current certificate, or the wallet's later entries | Unbounded |
| The ledger emits the entry again | Members must check it against history that a newcomer lacks, so execution would not be deterministic |
| Each current member that holds the entry signs it, and the mempool merges the signatures | Chosen: constant size, no peer message, and the same trust as a certificate |

Nodes keep no queue of payouts. The ledger's total minus the vault's is what is unpaid, and a binary search over headers finds the entries.

## Orders
Two equal concurrent orders got one nonce and equal bytes, so both succeeded and one applied. Orders with a nonce gap filled the mempool for free. Ids remove both faults.

## Block space
A fee per transaction would stop an account from depositing its whole balance, and a withdrawal's amount is fixed before the chain sees it. So senders take turns instead. Turns alone fail against 2,048 accounts of one unit each, so accounts are ranked by balance times idle time, which a flood uses up. With the mempool full, a deposit and another ledger's withdrawal each land in the next block (`MempoolTest`).

## Liquidity
A flash sale at 1.5 times peak refunded 0.4% of all payments, and a resigning operator could release everything. Now a credit waits for headroom, and the operator's node keeps its own liquidity at the ledger's requirement. Counting only its own liquidity makes one rule cover both demand and succession.

Simulated with 400 operators, 20% liquidity, the value of 30,000 transfers/s (200 merged into one) and `receiver_zipf` 1.3 for 17 blocks: none of 25,384 transfers was refunded. The busiest ledger used all of its initial liquidity within 3 blocks. The wait and the top-ups were not measured apart.
