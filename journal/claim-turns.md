# Claim turns

**Problem.** "Rank r may claim from r blocks after the close" lets rank 1 race rank 0. If a window expires in block B, both first see the ranking in B, and both are eligible in B + 1.

| Option | Result |
| --- | --- |
| Rank r lands from B + r | Ranks 0 and 1 share a block; the faster one wins |
| The same, and the mempool prefers the lower rank | Fair only if rank 0 assembles its claim within the interval; both collect endorsements in every timed takeover |
| Rank r lands from B + 1 + r for every window | A window that closes at once loses its one-transaction takeover, or its first crashed winner costs two blocks |
| `closedAt` is the first block that can hold a claim | Chosen |

`closedAt` is the block itself when complete reports close the window, because rank 0 can predict the outcome, and B + 1 otherwise. `VacancyTest.costsOneBlockPerCrashedWinner` checks both with up to four crashed winners. The mempool also keeps only the lowest queued rank, so congestion never ends a turn, and a member that submits the complete reports ahead of the winner's claim gains nothing.

**Prediction.** A node must compute the chain's result from public records alone. Two inputs were private to the chain:

- The highest certificate from anchors and withdrawals. Complete, intact reports contain every saved update, so the immediate close ignores it. If it is nevertheless above their base, a member rolled back undetected; the window then does not close at once, and the timed rule starts from that certificate.
- How often a blameless operator ranked first. It is derived from the epoch records: a claimed epoch is registered no earlier than its predecessor stopped, and a rotated one before. Past the limit the operator ranks last, not nowhere, so that the ledger has one more candidate.

A prediction can still be wrong: a member signed two different reports, the operator is convicted in between, or the claim waits across the edge of the 100-block period. The reports in a claim are therefore also queued as a freeze, which takes no slot if the claim succeeds.
