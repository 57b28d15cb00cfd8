# A lab run ended without a report if an operator joined

**Status:** fixed

**Found by** an independent tester, once.

**How it showed.** After `operator join` during a run of 7 operators, `tarnwell-lab run` exited with "Index 7 out of bounds for length 7".

**Cause.** The lab took every operator on the chain for one of its own processes, with a derived key.

**Fix.** It skips other operators when it derives keys, reads replicas and selects the targets of faults.

**Test.** `OperatorKeysTest` and `FaultPlanTest.operatorThatJoinedDuringTheRunIsNoTarget`. The same run now writes its report.

**A second cause.** The same error came when a deposed operator opened a new ledger, and that ledger changed hands too: the report looked up its longest wait. It now counts as 0 (`PhaseMergerTest`).

**Cost.** The joined ledger is not checked. The lab still reports a deposit from outside the workload as a violation, and cannot check a ledger that such an operator takes over.
