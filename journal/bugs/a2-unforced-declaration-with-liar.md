# One dishonest survivor chose the base of an unforced declaration

**Status:** fixed

A design review found it, and a tester's script `a2-unforced-declaration-with-liar` showed it: two of three members lost their disks, the third reported the epoch's start or an invented update, and `declare-lost` applied that without `--force` or a warning.

**Cause.** One survivor of 3, or two of 5 or 7, sufficed, and the chain took whatever every survivor listed. It cannot validate an update, so an invented one could have paid out the vault.

**Fix.** The command needs `--force` unless a majority survives, and says what can be lost. A majority of the next quorum [validates the base](../declared-base-selection.md), so a survivor can neither forge it nor shorten it below what an honest running node holds.

**Cost.** Declarations that left 1 of 3, or 2 of 5, or 2 or 3 of 7 members now need `--force`.

**Test.** `DeclarationTest.needsForceUnlessAMajoritySurvives` and `takesTheBaseOnlyFromAMajorityOfTheNextQuorum`, and `OfferedUpdatesTest.dishonestSurvivorNeitherShortensNorForgesTheBase`.
