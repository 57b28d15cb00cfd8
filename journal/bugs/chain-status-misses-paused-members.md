# `chain status` said that no ledger waits beside a stalled one

**Status:** fixed. **Found by** a tester's script `chain-status-misses-paused-members`.

**Cause.** The command skipped an unfrozen ledger if enough members answered the chain, whatever they reported.

**Fix.** It lists every ledger that the overview shows as stalled, and names the members that answer but do not run it or see it stalled. That also covers members that cannot reach each other.

**Test.** `FullDiskIT.chainStatusNamesALedgerWhoseMembersAnswerButCannotRunIt`.
