# A node that lagged behind the chain denied a payment on a new ledger

**Status:** fixed.

**Found by** an independent tester of recorded histories, on real processes.

**How it showed.** A node was cut off from its peers and the chain while another operator opened a ledger. It answered HTTP calls for that ledger's wallets and completed payments with a final `not_found`.
The SDKs ask only a ledger's participants, and showed no wrong answer.

**Cause.** The node denied the ledger from its own copy of the chain, whatever its age. The [barrier before other denials](stale-nodes-deny-completed-payment.md) needs a replica.

**Fix.** A node answers `unavailable` for a ledger that it does not know. Only the chain denies a ledger.

**Test.** `OperatorJoinTest.partitionedNodeDeniesNoWalletOfANewLedger`, which failed before the fix.

**Cost.** An HTTP client that names a ledger that does not exist gets 503 instead of 404 from a node, and must ask the chain.
