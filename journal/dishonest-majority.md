# What one captured quorum can do

## Problem

A majority of one quorum could convict its honest members, wait for the chain to seat new ones, and convict those. Three keys convicted all 397 other operators of a test chain, and then held every quorum. Two methods work: a verdict on a valid update, and a forged certificate that makes honest members omit a higher, withheld one from their reports.

## Options

The probabilities and costs come from a model of seats and draws, not from the Java code.

| Option | Judgment |
| --- | --- |
| Certificates and verdicts need the vote threshold | Three of 5 can still fork with one honest voter per side, or roll back by false reports, so the probability of theft stays 0.86% per quorum. Two members could block every verdict and payout |
| Bilateral settlement with a cap of 1/16 per pair | Bounds the loss per capture, but the largest payment shrinks 16-fold, and receivables grow 18-fold without netting. Start here if a bounded loss becomes a requirement |
| Redraw the whole quorum when a second epoch convicts | Chosen. Commits, thresholds and a ledger's first fraud are unchanged |

With the rule the three keys convict 4 operators (`BareMajorityTest`). In the model, with a tenth of 400 operators dishonest, all ledgers were captured in 162 of 200 runs without it; with it 3.8 are on average and 14 at most, and 20 honest operators are convicted on average and 76 at most. Its cost: after a second real fraud, a ledger waits for a whole new quorum to sync.

Refusing the handover gains nothing, since only members of an epoch that the majority holds can be convicted. Activating an older pending epoch delays the redraw but restores no seat. `DishonestMajorityTest` runs both methods against real nodes.

A capture costs an insider with a tenth of the operators about 2.7, 11 and 31 burned stakes for 3, 5 and 7 members, and an outsider 5.4, 8.2 and 9.7. The rule does not change that.

## What others can make an honest operator post

| Problem | Options | Chosen |
| --- | --- | --- |
| An attacker opened a ledger with a minimum headroom of 98 stakes and resigned. The successor's node topped it up with its whole account | Lowering the minimum on the chain would change how old updates replay. A configured budget is a setting that nobody sets | The minimum binds only the opener. A node posts at most 10 stakes on an inherited ledger, and passes on any vacancy once it operates 3 ledgers, or 8 as the last resort |
| A deposed operator redeemed its stake and kept its seats without any | Holding the stake while seats remain would hold it for ever. Redrawing its seats at the return was built first, and failed `CoalitionTest`: deposing honest operators bought 33 free draws in one run | The account backs the seats. They are redrawn once it holds less than a stake, and a conviction burns one from it. Between moving the money and a ledger's handover, a seat is unbacked |
| A payment above a ledger's liquidity was refunded again and again, because a refused credit does not raise the peak | Raising the peak would lock twice the amount for hours | The node adds only what the payment lacked, outside the ledger's state, so the operator can release it at once |

## A dead newcomer

A quorum of 3 that lost a member drew a dead operator, which nobody had been able to report. It stalled, froze again, and only then waited 3 blocks for the removal. Waiting for the newcomer's presence before resuming would add a block to every such outage. Excluding operators that the chain cannot reach would let a flood of their API ports bias the draw. So the removal starts as the epoch resumes, and runs while the stall is detected.
