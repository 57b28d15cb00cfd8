# A leader made the gateway adopt a foreign wallet

**Found by** a tester's script `gateway-takes-foreign-wallet-as-own`.

**How it showed.** The leader read the marker id from the gateway's lookup, paid under it from its own wallet, and got signed webhooks.

**Cause.** Any outcome under the marker id counted, although the lookup discloses that id.

**Fix.** The marker's outcome must be the wallet's first addition of the view key, or precede it. The gateway reads that addition from the history before any lookup, so a disclosed id comes too late. The rule also holds for the wallets of 0.4.0.

**Cost.** A foreign wallet costs a read of its history up to that addition. A gateway of 0.4.0 disclosed the ids of wallets that a ledger view key put into its feed, and such a wallet can still use its id.

**Tests.** `GatewayIT.eventsAreOfOwnWalletsWhateverOthersDo`.
