# Where a ledger resumes after a takeover

## Problem

The new operator must continue from a history that contains every acknowledged transfer, using reports from members of
which a minority may lie or stay silent.

## Options

Bitcoin Deposits, going by its documents, resumes at the lowest fork point that a disputant names and rolls back what
follows. That is simple and never adopts a bad entry, but it can discard transfers whose receipts wallets hold.

Tarnwell takes the highest lock or certificate in a majority's reports, then extends it by the longest chain that a
majority of the quorum reports as its head. A lie cannot raise the base, because locks and certificates are signed.

Three shortcuts looked plausible. `tools/check_commit_rule.py` refutes each for 5 members:

| shortcut | counterexample |
| --- | --- |
| Use locks and certificates only, and ignore heads | Loses a saved update with no Byzantine member: on the unanimous path nobody stores a lock. |
| Close the report window on any majority | Loses a saved update with 1 Byzantine member. |
| Close it when 3 reports agree | Loses a saved update with 2 Byzantine members; 4 are needed. |

So the window closes quickly only when all members report or `agreement_threshold` of them agree, and otherwise waits.

## What remains

Two dead members cannot be told apart from two slow members behind two liars. A window that closes by waiting therefore
assumes that Byzantine members, members that lost their disk, and honest members that miss the whole window are together
a minority. The model covers one epoch and forks of depth 2.
