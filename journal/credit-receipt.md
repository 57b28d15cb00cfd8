# The wallet fetches the credit from the destination

## Problem

A payment is complete when the sender has verified both debit and credit. The two proofs arise on different ledgers, and
the time until the second is the headline latency.

## Options

| option | message delays after the credit is saved | outcome |
| --- | --- | --- |
| The source waits for the channel's acknowledgement | a commit at each end | Slowest, and needs an eager acknowledgement per transfer. |
| The destination sends the proof to the source, which answers the wallet | 2 | One call for the wallet. But the source holds state per pending transfer, that state dies with it, and a wallet needs a direct path anyway for when the source is dead or withholds. |
| **The wallet asks the destination** | 1 | Chosen. |

`Submit` returns the debit's proof, which names the channel sequence. `GetCredit(source, sequence)` at the destination
returns the credit or the refusal. The wallet's second call travels while the destination commits, so it adds no delay
unless the wallet is further from the nodes than a commit takes. The call changes no state, any replica can answer it,
and it tells the destination to pull a message that never arrived.

## Cost

Two calls per payment, and a connection to each destination. A wallet far from the nodes pays two round trips instead of
one. The choice is reasoned, not benchmarked.
