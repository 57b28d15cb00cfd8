# A tab could not pay after the site's data was cleared

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** Every payment stayed unconfirmed with "The database connection is closing", until a reload.

**Cause.** The page opened IndexedDB once.

**Fix.** Each transaction opens its own connection. Reopening at the `close` event was tried first, and failed with an `AbortError`.

**Tests.** `web/test/wallet-crashes.ts`, "a tab pays after".

**Cost.** None.
