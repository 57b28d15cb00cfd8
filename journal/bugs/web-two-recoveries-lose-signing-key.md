# After recoveries in two tabs, the page kept the revoked key and deleted the working one

**Status:** fixed.

**Found by** an independent tester of the client fixes. [The first fix](web-two-recoveries-lose-key.md) was incomplete.

**How it showed.** A recovery lost its connection, and applied after that of a second tab. The page held the second, revoked key, and "Remove key" deleted the only copy of the working one. If the second tab's answer arrived last, the page stopped asking to save the working key.

**Cause.** The first answer decided which key was stored. A completed recovery and "Remove key" both deleted the keys of other recoveries.

**Fix.** A recovery that finds another key of its wallet stored asks the ledger which one signs, and keeps that one. The key of an unfinished recovery is deleted only by the user, with "Remove these keys".

**Tests.** `web/test/wallet-key-retention.ts`: "of two tabs that recover" and "neither a recovery nor Remove key". Both failed before the fix.

**Cost.** An abandoned recovery's encrypted key stays in the browser, and is listed while no wallet key is stored.
