# A withheld lottery secret

## Problem

The last member to reveal can compute the result first, and stay silent if it dislikes it. A crashed member looks the
same. Neither may stall the takeover or choose the winner.

## Options

**Wait, then proceed with the secrets at hand**, as Bitcoin Deposits does. It waits 72 more blocks. Its own analysis of
an earlier revision found that 2 colluders among 5 raised their chance from 40% to 66%, because they could compare the
results of revealing and withholding. Those are that project's figures; we did not reproduce them.

**Mix in a value that the withholder cannot know** (chosen). If a secret is missing, the seed also takes the chain's
signature over the ledger, the epoch and the closing height. Withholding then trades a known result for one blind redraw.
The withholder loses its share of the stake, its candidacy and its seat. When the other reports agree, the delay is one
block.

## What remains

A redraw still helps colluders a little: one of them can sacrifice itself to give the others a second chance. The chain
is trusted not to bias its signature.
