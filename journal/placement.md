# Assigning operators to machines

## Problem

Assignment by ledger size left the busiest recipient's operator on 2 cores at 80% load, and ignored the seats on large
ledgers ([commit-speed.md](commit-speed.md), row 10).

## Model

`prepare --by-load` draws a million transfers from the workload's own traffic model, so it needs no second description of
skew, inflow or outflow. It then adds unit costs for each ledger's operator and members.

| cost | µs | from |
| --- | --- | --- |
| an update, per replica | 1,650 | measured 1.4 to 1.9 ms; one update per 30 ms, more with a long queue, fewer when idle |
| a debit, operator | 380 | a signature check of 90, execution of 30, two packet exchanges of 130 |
| a delivered credit, operator | 740 | five signature checks, execution, two exchanges |
| a read, operator | 160 | one exchange and the page |
| a debit and a credit, member | 85, 40 | three fifths of a check and execution; execution and a tag |

The sums are estimates from the [roofline](roofline.md), not a fit. For `cascade-seats.json` they give 156 cores, or 7.8 ms
per transfer, where 6.8 ms was measured. Delivery batching is ignored, which overstates the busiest operators.

| rank | operator | cores | cause |
| --- | --- | --- | --- |
| 1 | 7 | 2.33 | 30 seats |
| 2, 3 | 0, 1 | 2.15, 1.52 | the largest ledgers |
| 4 | 17 | 1.47 | busy recipients on the 18th largest ledger |
| 8, 50, 100, 200 | | 0.82, 0.45, 0.39, 0.35 | |

The order has not been compared with measured loads on separate machines.
