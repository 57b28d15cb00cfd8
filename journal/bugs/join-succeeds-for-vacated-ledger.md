# `join` reported success for a vacated ledger

**Status:** fixed

**Found by** a review of the code, and shown by an independent tester of the operator's tools.

**How it showed.** While no member could succeed it, a resigned operator's `join` printed "Operator 0 runs ledger 0" and exited with 0.

**Cause.** The current epoch names the former operator until a successor starts.

**Fix.** `join` fails while the ledger has a vacancy, and checks again after its wait.

**Test.** `OperatorRepeatIT.joinFailsWhileTheLedgerIsVacated` failed before the fix.

**Cost.** The operator opens a new ledger only after a successor has the old one.
