# A deposed operator gets no successor while every member operates 8 ledgers

**Status:** open, unless a member has a large reserve.

## How it shows

Seed 19 of `OperatorJoinTest` violated `VacanciesEnd` after unrelated changes had shifted its draws. Captured quorums had convicted all but two honest operators.
One of them was deposed, and the other already operated 8 ledgers. The ledger kept serving, but stayed vacant, so its stake was never paid out and nobody added liquidity.

## Cause

A node took at most 8 ledgers as the last resort. Without that limit, an operator that opens ledgers and abandons them makes the others lock their whole
accounts, which stops the top-ups of their own ledgers. Each inherited ledger costs a stake and up to 10 stakes of liquidity.

## Partial fix

Two blocks after the last turn, a node with spare capacity exceeds the limit, by one ledger per block, if its account holds 22 stakes for each ledger that it would then operate.
Inherited ledgers can lock at most half of such an account. A ninth ledger needs 198 stakes, so a member can end the vacancy by funding its account. No rule of the chain changed.

**Cost.** Others can make a large account lock up to half of its balance, where the bound was 88 stakes.

## Why it stays

The accounts of a local cluster and of the simulator hold 100 stakes, of which 7 inherited ledgers can already lock 77. Two other fixes were considered and not built:

- A reserve for the stakes alone lets the opener take the rest of the account afterwards, through the ledgers' liquidity.
- A succession without a stake and without top-ups needs a new rule of the chain, and leaves a ledger that nothing backs.

## A second trigger: everybody else has resigned

Seed 31000922 of `16d4a8f2` has six operators. In the end only three hold seats. Two of them have resigned, so they pass, and the third is the deposed operator, whom the chain does not rank.
It had redeemed its stake and took over two other ledgers, but cannot take back its own. A fix needs a new rule of the chain, which would return a ledger to the operator that a majority deposed; it was not built.

## Test

`TransactionSubmitterTest.everyDeposedOperatorHasASuccessor` and `vacancyEndsAlthoughEveryOtherOperatorHasResigned` are marked as expected to fail. `wellFundedMembersFillEveryVacancy` and the two `exceedsEightLedgers` tests fail without the partial fix.
The simulator's checkers no longer excuse this state, so a seed that reaches it fails. Seed 19 no longer does.
A one-off script that killed 30 of 34 simulated operators in turn violated `VacanciesEnd` with accounts of 100 stakes, and filled every vacancy with 1,000.
