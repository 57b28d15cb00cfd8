# A tab could not pay after the site's data was cleared

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** Every payment stayed unconfirmed with "The database connection is closing", until a reload.

**Cause.** The page opened IndexedDB once.

**Fix.** It opens the database again when the browser closes it.

**Tests.** `web/test/wallet-crashes.ts`, "a tab pays after".

**Cost.** None.
