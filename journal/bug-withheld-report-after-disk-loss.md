# A member that withholds its report after another's disk loss keeps a ledger frozen

**Status:** open. It is a cost of [J7's fix](bug-j7-restored-members-late-operator.md).

## How it shows

The simulator's seed 7402775 breaks `FreezesEnd`. Of 3 members, one loses its disk, and a dishonest one sends no report in the freeze that follows. Only one report is
from an intact disk, so the chain waits for the third without a timeout. Nothing is lost. The wait ends once the chain's `lost_operators` lists the silent member.

## Why it is not fixed

The chain cannot tell that member from an honest one that is slow, and that holds the last proof of a saved update which a dishonest reporter omits. A timeout would
lose that update. No other rule was tried, because time ran out. The checker has no exemption for this case, so random seeds can still show it.

## Test

`WithheldReportTest.freezeEndsAlthoughOneMemberLostItsDiskAndAnotherWithholdsItsReport` is marked as expected to fail.
