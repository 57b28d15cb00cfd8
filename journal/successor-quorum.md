# Who chooses the new operator's quorum

## Problem

Every promise assumes an honest majority in each quorum. A takeover creates a new quorum, and a dishonest member can win
the lottery.

## Options

In Bitcoin Deposits, going by its documents, the winner picks its own quorum. That needs no coordination, but one
dishonest winner can seat accomplices and then controls the reserves.

In Tarnwell the members in good standing stay, the lottery seed draws the newcomers from the less loaded half of the
staked operators, and a majority of the old quorum endorses the list.

The draw alone would not do: a drawn candidate may be down and must be skippable, and a winner that could skip at will
could skip until it reached its accomplices. The chain cannot observe who is reachable. The old members can, so they
check the draw before they endorse.

## Cost

A claim needs a round of acceptances and a round of endorsements off the chain. The choice is reasoned, not measured.
