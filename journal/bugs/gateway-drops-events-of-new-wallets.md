# An operator made the gateway drop the events of new wallets

**Found by** a tester's script `gateway-drops-events-of-new-wallets`.

**How it showed.** With the gateway's key as a ledger view key, 10 of 10 credits got no webhook.

**Cause.** The feed then has a wallet's opening, which precedes its marker, and the verdict "foreign" was cached for good.

**Fix.** Before a wallet has added the key, the verdict covers only the entries so far, and extends to each next one that is no such addition. A wallet that this gateway opens is in its index from the start.

**Cost.** Such a ledger's feed can also deliver an own wallet's `wallet.open`.

**Tests.** `GatewayIT.ledgerViewKeyHidesNoWallet`.
