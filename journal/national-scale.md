# What grows with 700 operators

## Problem
`workloads/national.json` has 700 operators, and no run has had more than 400. These figures say where to look first. None is from a network of that size; [earlier-national-runs.md](earlier-national-runs.md) has a later run with 487.
"Measured" is one run of the chain's state machine on three shared cores, with quorums of 5 and hashes in place of signatures. "Read" comes from the code.

## The chain
| what | at 700 | growth | source |
| --- | --- | --- | --- |
| Anchors | Every ledger with traffic has one due in every block, and a block holds 50. So a ledger settles once in 14 blocks on average, and 650 anchors stay queued | The wait is linear, and the liquidity that a ledger needs follows it | Measured |
| 50 operators vanish | 250 ledgers each need an accusation, a handover and an acceptance. The last dead member left after 14 full blocks | Linear; anchors get only reserved slots meanwhile | Measured |
| Block size | 28 KB of anchors; up to 116 KB during those repairs | Every node fetches every block: 80 MB per such block from one process | Measured |
| Witness sets | Each new epoch ranks all ledgers: about 1 to 2 ms. Block 1 takes 0.15, 0.28, 0.87 and 4.0 s for 175, 350, 700 and 1,400 operators, and has 800 bytes per operator | Quadratic in block 1, and in a day's renewals | Measured |
| Witness duties | 6 to 27 epochs per operator | Constant | Measured |
| Health polls | 700 requests a second on the core loop, and 4 a second for each dead or stalled node | Linear | Read |

Block space is the first limit. Its remedies are a larger `block_capacity`, or one transaction that carries many acceptances or accusations. [One accusation now covers all seats of an operator](cascade.md#slots).

## A node
| what | at 700 | source |
| --- | --- | --- |
| Connections | A full mesh: 699 per node and 245,000 in all. Above 1,024 operators the first payment to a ledger dials | Read |
| After a freeze that a declaration ends, `DivergedChannels` makes each replica of every other ledger ask that ledger's members for their channel heads, and the reverse | About 40,000 requests per freeze, half of them to five members, and repeated each tick until answered. An endorsed freeze causes none | Read |
| A stalled replica sends a `StallNotice` to every operator in each block, and a leader outside view 0 repeats its announcement to all | 700 messages per replica and block | Read |
| Each block makes a node scan all ledgers several times, and each replica's `requestHeads` scans them in every tick | Linear per node | Read |

## The genesis
`prepare` with 15 million wallets took 121 s on three cores, and wrote 473 MB. It holds every wallet in memory at once. With a heap of 4 GiB it took 142 s and 5 GB; with one of 31 GiB it grew to 13.5 GB.

With 48 machines of 8 cores, 16 of 4, 60 of 2 and 576 of 1, the model of [placement.md](placement.md) expects 11 and 6.7 cores for the operators of ledgers 5 and 0,
at most 2.4 for any other large machine, and at most 0.39 for a machine of one core. So the two busiest leaders exceed what one thread gives.

## A scaled-down copy
`workloads/national-small.json` keeps the skew and the faults with 12 operators. On three cores it broke no promise, and both newcomers of its busiest sender were large.
A first version with 24 operators and blocks of 2 s starved those cores: ledgers froze while the nodes were still starting, before any traffic, and the run failed P2, P3 and P5.
The network had not recovered after 8 minutes. That was not traced further.
