# `pay --dry-run` accepted a paid request and a reserved id

**Status:** fixed.

**Found by** an independent tester of the clients, as a lead. A developer reproduced it on a real cluster.

**How it showed.** It printed "Would pay" for a request that the wallet had paid, and for an id that `pay` refuses.

**Cause.** It looked up a request only after its expiry, and never the id.

**Fix.** It does both. Only its recipient can learn that another wallet has paid a request.

**Tests.** `WalletRepeatIT.dryRunRefusesAPaidRequestAndAReservedId`; it failed before the fix.

**Cost.** One more lookup.
