# An audit without a key failed right after a freeze, and skipped a check if a ledger opened

**Status:** fixed.

**Found by** a tester, once for 4 ledgers under load; the skipped check was found by reading.

**How it showed.** The audit reported `unavailable` for ledgers whose nodes all ran. And if a ledger opened between two readings, it passed without comparing credits and debits.

**Cause.** It required a certificate at or above the epoch's start, which has none until the next epoch commits. The comparison needed the same ledgers in both readings.

**Fix.** A head must reach only the updates for which the vault has moved money. If the totals then differ while a head is below its base, the finding is `unavailable`, not `conservation`.
A new ledger counts from zero, and a reading without its total of credits is repeated.

**Tests.** `AuditorTest.keylessAuditNeedsAnUncertifiedBaseOnlyIfTheTotalsDiffer` and `keylessAuditComparesALedgerThatOpensBetweenItsReadings`.
