# Two random seeds leave a transfer open for over 3 blocks

**Status:** open. No fix was attempted, because time ran out.

**Found by** the simulator: seeds 7601457 and 7601890, of 7600001 to 7604000 on `391c2943`.

**How it shows.** `Atomicity` finds a debit without its credit or refund after 3 blocks in which both ledgers committed. In both runs a coalition is active, and one of the
two ledgers is passing to a new operator. A run ends at its first violation, so the transfer's outcome is not known.

**Cause.** Not traced. Both coalitions delay or withhold votes, so it may be that of [bypassed prevotes](bug-prevotes-bypass-leader.md).
Both seeds pass on `bc9423c4`, as did 8,000 others. Any change of the code alters a seed's events, so that does not show a regression, but it does not exclude one.

**Test.** `RandomSeedsTest.transferEndsInTimeWhileTheOperatorChanges` is marked as expected to fail.
