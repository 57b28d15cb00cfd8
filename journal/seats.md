# The chain draws the seats

## Problem
A majority of the old quorum endorsed the next one. Two Byzantine members and one misled honest member are a majority, so they shed honest members until they held the vault: in 22 to 322 blocks with 10% of the operators. The draw's seed was also public for a whole epoch, and ids were free, so one stake bought a chosen seat.

It was missed because every test checked one draw, and the simulator made Byzantine nodes honest in any seat beyond the minority. No test asked what repeated draws add up to.

## Options
| Option | Result |
| --- | --- |
| Require the vote threshold of endorsements, with an expiry | Two Byzantine members then block every repair |
| The chain draws; a majority may remove a member | Each removal is a free redraw. This is the control in `CoalitionTest`: 16 of 258 drawn quorums captured |
| The chain draws; a member's presence cancels its removal | Chosen: 5 of 1,316 captured in five runs of 1,000 blocks, where fresh draws give 11 |

The coalition has 10% of 200 operators and one misled member on every ledger. It accuses members, deposes operators, freezes with a bare majority, claims lost disks, renews, resigns, opens ledgers, withholds and passes. No honest member lost a seat outside a whole redraw. The test's first version reported 0 captures, because it examined only ledgers that changed.

## Decisions beyond the first design
- **No freeze waits for a claim.** Any participant can lead, so the chain resumes the ledger in the block that closes the window, and the owner changes in the background. Predicted outcomes and the retention count are gone.
- **The chain's signature always joins the lottery's seed.** Nobody needs to predict the winner any more. Before, two colluders of five won 55.5% of lotteries by withholding, instead of 40%.
- **A pending epoch is superseded, never cancelled.** A handover to it may be saved while the chain is down. At most one handover is saved per epoch, so accepting any registered successor is safe.
- **A stall is contested by count, not by name.** A minority can evade the `notVoting` lists by choosing which reports land.
- **After a resignation the winner keeps its seat.** Redrawing it would give a Byzantine operator a free redraw.
- **A removed member is absent until it proves presence.** Its stake lasts 30 more blocks, and a small network would draw it again.
- **A window waits for removals that the vote threshold needs.** Two of three reports decide the base at once, but the new epoch would stall on the same dead member.

## A window with no report missing

Twice in 15 minutes of black-box faults, all five members reported, one from a recovered disk and one inconsistently, and the ledger waited 30 blocks.
The long window exists for honest members that have not reported, so this case now takes 3 blocks.

## A redeemed stake

A deposed operator that redeems keeps its seats, because vacating them would give its accusers free draws. Vacating them once the stake left its account
was too late: the seats last until each handover. The account now cannot spend that stake while a seat remains.
