# A browser crash lost a recovery key and a payment in flight

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** Chromium was killed 2 s after an action. The ledger named a recovery key of which no copy existed. A payment in flight was no longer listed, so the user paid again.

**Cause.** The page took `localStorage.setItem` for a durable write, and contacted the ledger at once. Chromium writes it to disk seconds later.

**Fix.** After each change, `storage-snapshots.ts` copies the network's items into IndexedDB, in one transaction with strict durability. The page awaits such a transaction before it opens a wallet, sets or replaces a key,
or sends a payment or a batch. A revision item orders the two copies, and a page that finds a newer snapshot restores it before it reads anything. `localStorage` stays the working copy, so stored wallets need no migration,
and tabs still see each other's writes synchronously. A snapshot of everything needs no tombstones, and a removed key leaves it too.

**Tests.** `web/test/wallet-crashes.ts` kills the browser at the first request; both tests failed before the fix. A power loss was not tested: it rests on the browser's `durability: "strict"`.

**Cost.** One synced write of all items per change. Without IndexedDB the page shows and downloads a stored key, but sends no payment and creates no key on the ledger.
