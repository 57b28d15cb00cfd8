# With several unlocked tabs, the web wallet's calls waited for a connection

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** With 4 unlocked tabs and an open payment request, a refund took 5 to 10 s instead of 0.3 s. Every refund completed, and no answer was wrong.

**Cause.** Each tab held one `Watch` for its balance, one for its requests and one for a search, for up to a block. A browser opens at most 6 HTTP/1.1 connections per node for all tabs together, so other calls waited, or were escalated.

**Fix.** A tab posts to a `BroadcastChannel` when it is unlocked or gains the focus. The others then end their watches, and poll with linearizable reads, through the SDK's option `getWatchSignal`.
That needs no election, and no Web Locks, which a page without TLS lacks: if the watching tab closes, or two post at once, all tabs poll until the next focus.

In Chromium with 10 s blocks, filling in and paying from the foreground tab took 4.4 s with 4 tabs before the fix. After it, that took 0.6 s with 4 tabs and 0.8 s with 8. Each is one run on a busy machine.

**Failed attempt.** Letting the two last used tabs watch overlooked the search: by the code, two tabs could hold all 6 connections.

**Test.** `web/test/wallet-attempts.ts`, "six unlocked tabs". Before the fix all six watched.

**Cost.** Each other unlocked tab shows a new entry up to a fifth of a block later, and each of its streams reads five times per block instead of once.
