# Transactions per takeover

## Problem

One cheating operator can sit on 30 quorums, so reassignments come in bursts and compete for 50 slots a block, while the
affected ledger serves nobody.

## Options

Bitcoin Deposits goes through four phases on the chain: arm, confiscate, reveal, claim. From its documents we infer three
dependent transactions and about 170 blocks; we did not run it. Dependent transactions also multiply the delay when
blocks are full.

Tarnwell keeps the commit-reveal lottery but moves the commitment to the moment a member takes its seat, when nobody is
waiting. A member's report of the freeze reveals its secret, and a claim may carry the reports. With all members alive,
a takeover is one transaction, and 31 fit in one block.

## Cost

Each seat stores a commitment on the chain. A secret must outlive a lost disk, so it is derived from the member's key,
the ledger and the epoch instead of drawn and stored. With a member missing, the reports and the claim are separate
transactions.
