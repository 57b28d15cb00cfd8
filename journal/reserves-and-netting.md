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

## Cost

An operator must lock roughly its peak net inflow times the time between its settlements. The figures above are
arithmetic, not measurements.
