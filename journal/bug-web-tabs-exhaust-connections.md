# With several unlocked tabs, the web wallet's calls wait for a connection

**Status:** open.

**Found by** an independent tester of the clients.

**How it showed.** With 4 unlocked tabs and an open payment request, a refund took 5 to 10 s instead of 0.3 s. Every refund completed, and no answer was wrong.

**Cause.** Each tab holds one `Watch` for its balance and one for its requests, for up to a block. A browser opens at most 6 HTTP/1.1 connections per node for all tabs together, so other calls wait, or are escalated.

**Not fixed.** No fix was tried. Polling would add a steady load on the leader for every open page. One watch shared by all tabs needs an election among them, and Web Locks are missing on a page without TLS.

**Test.** `web/test/wallet-attempts.ts`, "six unlocked tabs", is marked as expected to fail.
