# Channel delivery without transport acknowledgements

## Problem

A saved debit must reach its destination even if the push is lost or the source operator withholds it. The first design
had the source's members deliver every message themselves after a fifth of a block, unless they knew that it had
arrived. With 400 ledgers there are 159,600 channels and 20,000 transfers a second, so a channel carries a message about
every 8 s on average and nothing batches: whatever is sent per channel is sent per transfer.

## Options

| option | extra messages per transfer, quorums of 5 | outcome |
| --- | --- | --- |
| Members deliver unless the ledger's own acknowledgement has arrived | up to 25 deliveries with proofs | That acknowledgement is deliberately lazy (6 to 12 blocks), so the fallback would always run. |
| The destination operator acknowledges to the source's six replicas | 6 | A Byzantine destination operator acknowledges and does not credit, and its members never learn of the message. A proof in the acknowledgement fixes that, at 3 signature checks per receiver. |
| **Push once, then notices and pulls** | at most 5 unsigned notices, fewer on a busy channel | Chosen. |

Each source member tells a paired destination member the newest sequence number, once a block at most. The receiver
compares it with its own state and normally does nothing. If it is behind, it pulls, verifies, passes the delivery to its
operator and starts the censorship timer. A waiting wallet's `GetCredit` is such a hint too, so a lost push costs that
wallet one or two ticks instead of a block.

Two dishonest minorities of 2 cover at most 4 of the 5 pairs. For unequal quorums each member of the smaller is paired
with a run of the larger.

## What failed

A lagging replica that pulled on every gap got the same gap back, since the source had dropped acknowledged messages,
and the two looped. A gap now causes one pull per tick. The counts above are arithmetic; the options were not
benchmarked.

## Acknowledging by count

A channel holds 16,384 unacknowledged credits, and a leader added bare acknowledgements once per tick of 1 s. So a channel without return traffic carried at most about 16,000 transfers/s,
while its sender's thread was mostly idle. The leader now acknowledges in the update that brings the count to 2,048.
A prototype of this rule alone, on release 0.3.0, raised a one-way ledger from 15,338–17,044/s to 41,538–44,133/s in three alternating runs on 32 cores.
