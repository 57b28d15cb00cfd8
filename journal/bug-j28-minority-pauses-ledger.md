# A minority that is down pauses a ledger

**Status:** open. It is a cost of the [commit rule](commit-rule.md).

## How it shows

The project's own fault tests found it. With one member of 3, or two of 5 or 7, down, a ledger commits nothing for about 5 blocks, until a freeze has replaced them.
The brief asks only for a majority's signatures. Payments wait, and none is lost.
A debit that the freeze keeps gets its credit only with the next certificate, so after the redraw if the minority runs and withholds its votes.

## Why no rule of this protocol fixes it

Any two sets of voters must share an honest member, or a dishonest leader commits two histories. Two majorities may share just one member, and any minority may lie.
So a commit needs 3 of 3, 4 of 5 or 6 of 7 votes. With 3 of 5, `tools/check_commit_rule.py` finds two committed updates at one height with one liar.
A majority after a waiting period would make safety depend on timing.

A shorter pause would need shorter timers: a block to call the stall, one to freeze, and 3 in which the missing members can keep their seats. Those 3 prevent free redraws,
so they were left as they are.

## Test

`SeatScenariosTest.runningMajorityPaysWithoutAFreeze` is marked as expected to fail. `ledgerBelowItsVoteThresholdPaysAgainWithinSixBlocks` bounds the pause.
`WithheldPrevoteTest.transferEndsInTimeWhenAFreezeCommitsItsDebit` is marked likewise, for such a debit.
