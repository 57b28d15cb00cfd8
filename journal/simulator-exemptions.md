# What the simulator exempts

**Problem.** The summary said that 1 seed in 20 left the fault model, but it counted only ledger 0. A review measured 369 of
2,000 seeds. In 103 a mere stall marked a ledger as captured, which ended its safety checks, and the deadline for recovery
had grown from 60 to 400 blocks.

| change | result |
| --- | --- |
| A stall ends only the wait for that ledger, and only after 60 blocks | Of seeds 1 to 2,000, 11 are exempt as stalled. 293 still have a captured ledger, 506 of 17,282 ledgers. No safety check failed. |
| 60 blocks, and 36 per blocked redraw, for at most 72 redraws | No seed of those 2,000 needs more. |
| `StallsEnd` counts from the last commit, across epochs | Endless empty epochs of an honest quorum now fail; `CheckerScenariosTest` shows it. |
| A captured ledger exempts only its own stakes, and convictions in a block with a majority's verdict | Before, each of its participants was exempt everywhere and for ever. With no exemption at all, 1,000 seeds convicted no honest node, and 8 failed over a stake. |

Of 130 first captures in 1,000 seeds, 106 were two Byzantine members in a quorum of 3. With 6 to 12 operators that is
common, and fewer Byzantine nodes would also weaken the attacks on quorums of 5 and 7. We kept the draw and report the share.

Counting distinct blocked quorums was the wrong measure of a hopeless stall: seed 409976 had only three among four
candidates. It passes once its redraws get their allowance.

## Seeds

Seed numbers hold for one commit only, so a cause gets a script.

| symptom | cause | script |
| --- | --- | --- |
| 325 never ended | The coalition repeated its bulk of up to 114,688 transfers in each view. It now sends one. | none |
| 579, array bounds | The coalition opened a ledger, and the checkers assumed no more ledgers than nodes. | `moreLedgersThanNodesAreChecked` |
| 414212, two histories | A disk image held a vote that was sent later, and the checker went by the send time. | `diskImageHoldsAVoteThatLeavesAfterItsSync` |
| 417, an escalation never decided | **Product.** A restarted member whose handshake two members ignored never suspected the leader. | `RestartedMemberTest` |
| An honest node denied an open wallet | **Product.** A deposed leader answered from an update that never committed. | `leaderDeniesNoWalletFromAnUncommittedUpdate` |
| P2 missed after a view change | **Product.** One member judged an inherited update stale, and held it under the honest next leader. | none |
| 1461547, a credit open after 3 blocks | The coalition held every seat of the source, which was no target and so counted as honest. Its rules still altered the source's notices and deliveries, which name the destination. No honest node received one. | `CoalitionTest` |
| 1441110, a payment pending after an overload | **Product**, fixed [later](liveness-seeds.md). One member was 60 updates behind on a quorum of 5, and executed two a second. Two quorums of 3 waited for its votes. | `SlowReplicaTest` |

`ChainChecker` had assumed that nobody withdraws, but a cheater may withdraw from its own wallet. It now subtracts each
payout, and requires its entry in the wallet's final history.
