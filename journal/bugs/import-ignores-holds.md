# An import applied a part of a file that was not covered

**Found by** a tester's script, `import-ignores-holds`.

**How it showed.** The operator's wallet had a hold. The dry run passed, and the import funded 4 of 10 customers.

**Cause.** The command compared the total with the balance, which includes held money.

**Fix.** It reads the available amount.

**Test.** `OperatorRepeatIT.importAppliesNothingIfAHoldReservesItsFunds`.
