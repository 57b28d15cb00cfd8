# Every member draws the next quorum

## Problem

A majority of the old quorum must endorse one list of members ([successor-quorum.md](successor-quorum.md)). The seed fixes
the order of candidates, but not which of them are reachable, and members may see that differently.

## Options

| option | outcome |
| --- | --- |
| The claimant collects acceptances and proposes a list; members check it | To check a skip, a member must invite the skipped candidate itself and wait. That is the whole draw again, one round later, plus a protocol for refusing and proposing anew. |
| The chain draws, and candidates accept on the chain | Used for new ledgers. In a takeover it costs a transaction per newcomer and blocks per dead candidate. |
| **Each member invites, and endorses the list that it arrives at** | Chosen. |

There is no proposal to validate. Endorsements carry the acceptances, so honest members converge on the union of what any
of them heard. A member may endorse several lists in a row, which is safe because the chain registers one configuration
per epoch number. The same code serves takeovers and rotations.

## What failed

At first only the next operator could submit the result. An operator could then keep a dead or convicted member by doing
nothing. Timing it as censorship was rejected: members cannot tell a withheld transaction from one that waits for block
space, and congestion must not penalize anyone. The chain now accepts a rotation that keeps the operator without the
operator's signature, and every member submits it.

## Cost

With 5 members each candidate gets 5 invitations and signs 5 times. A candidate slower than one tick may be skipped. The
choice is reasoned, not benchmarked.
