# A presence restored the seats of an operator without a stake

**Status:** fixed

A tester's script `presence-restores-unstaked-seats` showed it: an operator resigned in a network without a spare one, was absent once, and returned. It kept five seats without a stake after another operator had joined.

**Cause.** A presence cleared all of the operator's vacancies, also those of a resignation, a forfeit, a lottery win or a relocation.

**Fix.** The chain records which vacancies only an absence caused, and a presence cancels only those. Each block also vacates the seats of an operator with neither a stake nor a ledger, which repairs a chain that has the fault. A member that is absent at the upgrade loses such a seat once a candidate exists, even if it returns first.

**Test.** `SeatTest.presenceKeepsTheVacanciesOfAnOperatorWithoutAStake`.
