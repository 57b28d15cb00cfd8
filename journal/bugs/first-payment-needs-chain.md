# A client without a cached route cannot pay while the chain is down

**Status:** a limit.

**Found by** a comparison of the documents. The chain's page said that payments never wait for it, and the README named this exception.

**How it shows.** A new client, or one that pays to a ledger for the first time, times out during an outage of the chain. Nothing is lost.

**Why it stays.** A network file names only the chain, so a new client knows no node. A node's address in that file would go stale, and a node could then hand a new client an old route, whose
former members can [forge answers](j8-former-members.md). `prefetchRoutes` fills the cache in advance. A payment that needs a top-up also waits for the chain, which is [J37](j37-missing-headroom.md).

**Independent review.** The argument holds. Only the chain can tell a new client that a route is current.

**Test.** `AvailabilityLimitTest.clientWithoutARoutePaysOnlyAfterTheChainReturns` shows what is guaranteed.
