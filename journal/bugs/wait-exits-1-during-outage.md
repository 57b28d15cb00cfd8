# `wallet wait` exited with 1 if it started during an outage

**Status:** fixed.

**Found by** an independent tester of the clients, on real processes.

**How it showed.** Without `--timeout`, on a ledger that was stalled for 70 s, the command failed after 60 s, although the request was paid and had an hour left.

**Cause.** It reads the ledger's time to learn how long to wait, and the timeout of that read was an error.

**Fix.** After that timeout the host's clock sets the wait. Only the ledger's proof makes a request `expired`, so a wrong clock gives `unknown` at worst.

**Test.** `OutageIT.waitWithoutATimeoutOutlastsAnOutageAtItsStart`, which failed before the fix.

**Cost.** None. On a stalled ledger `wait` answers once the ledger resumes, and `status --request` at once.
