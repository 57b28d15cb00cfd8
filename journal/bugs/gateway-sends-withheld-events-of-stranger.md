# A stranger caused signed `wallet.withheld` events

**Found by** a tester's script `gateway-sends-withheld-events-of-stranger`.

**How it showed.** Any wallet added and revoked the view key, and the gateway reported that as a replaced key of its own.

**Cause.** A revoked wallet cannot be read, so every event without an entry passed.

**Fix.** The directory has an index of the wallets that the gateway has opened or recognized, and only those have such events.

**Rejected.** A record on the ledger, by a key that derives from the address. It would need no file, but is an unpaid result, so 32,768 new wallets would use up the ledger's shared allowance.

**Cost.** An empty file per wallet. A copy that has never seen a wallet before its key was replaced sends no `wallet.withheld` for it.

**Tests.** `GatewayIT.eventsAreOfOwnWalletsWhateverOthersDo`, `repeatAfterAKeyChangeIsNotReportedAsUnpaid`.
