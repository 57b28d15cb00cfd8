# A repeated `operator join` ignored its addresses

**Status:** fixed.

**Found by** an independent tester, as a lead. A developer repeated it on real processes.

**How it showed.** With another `--api-url`, the command exited with 0, and the chain kept the former URL.

**Cause.** Only a run that opens a ledger registers the operator.

**Fix.** A repeat whose `--api-url` or `--peer-address` differs from the registered one exits with 1, and names `operator address`. It does not apply them, because the repeat of an old command would undo a later change and make the node unreachable.

**Cost.** A script that repeats `join` after a change of address must update or omit these options.

**Test.** `OperatorJoinRepeatIT.repeatRefusesOtherAddresses` failed before the fix.
