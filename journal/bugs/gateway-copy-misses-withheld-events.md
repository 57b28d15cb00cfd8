# Open: a gateway's copy can miss a wallet's `wallet.withheld` events

**Found by** the design of the fix for [a stranger's events](gateway-sends-withheld-events-of-stranger.md).

**How it shows.** A copy or a restored directory that has not seen a wallet before its key was replaced sends no event of it. Such events have no entry, so no amount is lost.

**Cause.** A revoked wallet cannot be read, and its address does not show its name.

**Fix.** None. A record on the ledger would do, if it did not use the shared allowance of unpaid results.

A revoked wallet still answers a repeat of its marker's request with that outcome. Asking for it was rejected without a build: the question discloses the marker id, and the copy cannot read whether that outcome was the wallet's first addition. So a node could [make a foreign wallet pass](gateway-takes-foreign-wallet-as-own.md) again.

**Test.** `GatewayIT.repeatAfterAKeyChangeIsNotReportedAsUnpaid`, as an expected failure.
