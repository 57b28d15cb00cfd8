# Recoveries in two tabs lost the key of the later one

**Status:** fixed.

**Found by** an independent tester of the clients, as a lead. A developer reproduced it on a real cluster.

**How it showed.** The first recovery to complete removed the other tab's stored key. That tab then installed it, and no copy existed. Another recovery repaired the wallet.

**Cause.** A completed recovery took every earlier stored key for an abandoned one.

**Fix.** A recovery stores its key again when it completes.

**Tests.** `web/test/wallet-key-retention.ts`, "of two tabs that recover"; it failed before the fix.

**Cost.** None. If the later tab is closed in between, the wallet needs another recovery.
