# Reserves and netting

## Problem

A ledger's balances must never exceed its reserves on the chain. Cross-ledger transfers move balances 20,000 times a
second, and the chain takes 50 transactions every 10 s.

## Options

| option | outcome |
| --- | --- |
| Fixed totals per ledger, with couriers holding funds on both sides (Bitcoin Deposits) | Needs no settlement, but depends on the couriers that [cross-ledger-transfers.md](cross-ledger-transfers.md) rejects. |
| Settle each pair of ledgers | 400 ledgers form about 160,000 ordered pairs: 3,200 full blocks, or nearly 9 hours, per round. |
| Count what other ledgers owe as reserves | A customer's balance would rest on another ledger's solvency. |
| **Headroom and multilateral netting** | Chosen. One transaction per ledger settles its net position with a common pool: 8 full blocks per round. |

Headroom is liquidity that the operator locks in the vault beyond its customers' balances. Incoming credits use it until
the next settlement, and a credit that does not fit is refunded.

## Who gets the pool

With 1,000 operators and 25% liquidity, the ledger with the busiest recipient (6% of all value) ran out after 18 blocks,
and 3.4% of the later transfers were refunded. A trace of each block's draws showed that it got almost nothing from the
pool.

Part of that is inherent. A credit is a receivable at once, but becomes its source's debt only when acknowledged, and
reaches the pool only with an anchor. So receivables always exceed the pool: by 9.4 billion of unacknowledged value and
2.8 billion of unanchored debt here, which is 80 s of all traffic. Draws empty the pool in almost every block, and the
only question is which creditors carry the rest. Two defects put it on the wrong one:

- An operator anchored a receivable only if the last block left funds in the pool. So creditors rarely submitted, and
  a queued anchor kept the small receivable of an old certificate.
- Aged anchors took the first slots, and draws are paid in block order. So the pool went to the oldest creditor, however
  much headroom it had. Priority for a ledger short of headroom began at half of its liquidity, and after the aged slots.

| change | worst ledger's peak, as a share of opening balances | its highest use at a block from the 30th on | refunds |
| --- | --- | --- | --- |
| neither | all of its 25% | not traced | 3.4% |
| only draws ordered by used share of liquidity, without aging (stopped after 18 blocks) | all of its 25% | | from block 18 |
| only anchors on an empty pool (45 blocks) | 21.6% | 14.8% | none |
| both (60 blocks) | 15.1% | 5.2% | none |

The order was the first guess. On 200 operators with 10 slots and 5% liquidity it only lowered the worst peak from 2.6%
to 2.3%, and at full size it changed nothing, which led to the other defect.

The remaining peak comes at block 12, before the pool has an income. Every ledger starts as a creditor, because its own
credits count at once and its debts 6 to 12 blocks later. Earlier acknowledgements by the busy ledger cannot fix that:
it already sends them within a block once a quarter of its liquidity is in use, and they cover only 6% of the debts.
Earlier acknowledgements by all ledgers would, at a certificate check on six replicas each; they were not tried. Merging
200 transfers makes reverse traffic, which acknowledges for free, 200 times rarer, so the run should overstate the peak.

Draws no longer age, which departs from "nothing starves": under steady load a creditor waits for as long as others use a
larger share of their liquidity. The 99th percentile stayed the same (2.5% against 2.6%), and the sum of all peaks rose
from 0.19% to 0.21%. Paying a block's draws in another order than their anchors was rejected, since it changes the replay
of stored blocks; the chosen order is only mempool policy. Every creditor now submits an anchor in every block, about 760
of 1,000 ledgers.
