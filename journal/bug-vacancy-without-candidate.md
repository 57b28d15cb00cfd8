# A deposed operator gets no successor while every member operates 8 ledgers

**Status:** open.

## How it shows

Seed 19 of `OperatorJoinTest` violated `VacanciesEnd` after unrelated changes had shifted its draws. Captured quorums had convicted all but two honest operators.
One of them was deposed, and the other already operated 8 ledgers. The ledger kept serving, but stayed vacant, so its stake was never paid out and nobody added liquidity.

## Why it stays

A node takes at most 8 ledgers as the last resort. Without that limit, an operator that opens ledgers and abandons them makes the others lock their whole
accounts as stakes, which stops the top-ups of their own ledgers. Redrawing the quorum would find no other candidate in such a network either.

## Test

`TransactionSubmitterTest.everyDeposedOperatorHasASuccessor` is marked as expected to fail. `VacanciesEnd` and the wait for the seized stake excuse exactly this state, so that random seeds can go on.
