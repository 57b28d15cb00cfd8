# A minority that is down pauses a ledger

**Status:** open. It is a cost of the [commit rule](../commit-rule.md).

## How it shows

The project's own fault tests found it. With one member of 3, or two of 5 or 7, down, a ledger commits nothing for 1.1 to 2.2 blocks, until a freeze has replaced them.
The brief asks only for a majority's signatures. Payments wait, and none is lost.
A debit that the freeze keeps gets its credit only with the next certificate, so after the redraw if the minority runs and withholds its votes.

## Why no rule of this protocol fixes it

Any two sets of voters must share an honest member, or a dishonest leader commits two histories. Two majorities may share just one member, and any minority may lie.
So a commit needs 3 of 3, 4 of 5 or 6 of 7 votes. With 3 of 5, `tools/check_commit_rule.py` finds two committed updates at one height with one liar.
A majority after a waiting period would make safety depend on timing.

The pause was about 5 blocks until [freezes lost their timeouts](../member-selected-bases.md). It was then 1.8 to 2.8, until [the removals preceded the freeze](../dead-minority-outage.md). What remains is up to 0.2 blocks to notice the missing votes, the wait for a block that publishes the removals,
and one block in which the missing members can keep their seats. Without that block, a minority would get free redraws by omitting honest reports.

## Test

`SeatScenariosTest.runningMajorityPaysWithoutAFreeze` is marked as expected to fail. `DeadMinorityOutageTest` bounds the pause.
`WithheldPrevoteTest.transferEndsInTimeWhenAFreezeCommitsItsDebit` is marked likewise, for such a debit.

**Independent review.** Not accepted as a limit. The bound on the votes holds. It does not cover the late credit of a debit that a freeze keeps.
