# One address kept the nodes' transactions off the chain

**Status:** fixed.

**Found by** an independent tester of load. With 4,000 connections that repeat `HEAD /app.js`, a payout waited 10 blocks, a route read took up to 17 s, and an honest stake
was forfeited. At a node, the same flood of `/metrics` delayed another address's payment by up to 2.1 s.

**Causes and fixes.**

1. A listener had one queue for all addresses. `ExchangeQueue` now serves the address that has had the least handler time. Taking turns by request would
   still favor expensive requests, and caching the file would fix one route only.
2. With only that, the script passed, but its first route read still took 6.6 s. Netty accepted one connection per turn of the loop, so a new connection waited behind the flood's in
   the kernel's backlog. A listener now accepts up to 64 per turn.
3. Unread output was limited once a second, and by connection, so one address could exceed the limit in between, and its many connections shrank everybody's share until others' were closed.
   An address is now measured after each 8 MiB written to it, and the listener's limit is shared by address.

**Test.** `HttpFairnessTest`; all four cases failed before. The tester's script now pays in the next block and reads a route in 0.01 s. Its redemption scenario, run before the second fix, returns the stake.
Payments at the flooded node take at most 0.08 s. The tester's 17 s and 950 MB with 1,000 unread batches did not repeat: that flood cost 1.1 s and 316 MB before, and 0.2 s and 397 MB after, in one run each.

**Cost.** A heap operation and two clock reads per request. A turn of the loop may accept 64 connections. Many addresses together still get many shares, and their total output is checked once a second.
