# Lottery fairness

**Problem.** The ranking must be uniform, and the last member to reveal sees the result first. How much does withholding gain in the implemented lottery?

**Ranking.** Candidates are sorted by `hash(seed, operator)`. A Fisher-Yates shuffle is as uniform, but removing one candidate reorders all the others. With sorted tickets, a conviction that lands between a node's prediction and its claim only moves the claimant up.

**Uniformity.** 20,000 seeded draws over 5 members produced all 120 permutations, with chi-square 124.9 on 119 degrees of freedom (the 99.9th percentile is 172.4). `LotteryTest` repeats this.

**Withholding.** The coalition reveals if it wins, and otherwise one member withholds. That member loses its candidacy, and the chain's signature makes the redraw blind, so more withholders only lose more tickets. With `z` colluders of `n`, the expected share is `z/n + (1 - z/n)(z - 1)/(n - 1)`.

| n | z | revealing | withholding | formula |
| --- | --- | --- | --- | --- |
| 3 | 1 | 0.329 | 0.329 | 0.333 |
| 5 | 1 | 0.198 | 0.198 | 0.200 |
| 5 | 2 | 0.403 | 0.555 | 0.550 |
| 7 | 2 | 0.284 | 0.403 | 0.405 |
| 7 | 3 | 0.427 | 0.618 | 0.619 |

A single member gains nothing. A full minority gains 15 to 19 points, and pays a seat and a share of the stake for each redraw. Always mixing in the chain's signature would remove the gain, but then nobody could predict the winner, and a takeover would need two transactions. We keep the single transaction: a winner still needs a majority's endorsement for its quorum, so winning gives it no control over reserves.

**An empty ranking.** Members that a majority names as not voting lose their candidacy. With 3 members, A and Z can name B while B and Z name A, which leaves only the Byzantine Z; if it never claims, the ledger stays frozen. So when the members in good standing are a minority, the other unconvicted reporters rank after them. They still lose their seats.
