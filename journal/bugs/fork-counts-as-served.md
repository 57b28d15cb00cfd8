# A fork in a replaced store made a leader refuse every payment

**Status:** fixed.

**Found by** a reviewer, from the code. A developer repeated it on real processes.

**How it showed.** The operator had a damaged update in its live store, and a void branch in a quarantined one. After the three members were wiped, it refused transfers over HTTP although their ids were dated a day later.

**Cause.** The operator answered the members' backfills with the void update, and recorded the height as served. It thus [did not know where their gaps end](one-damaged-update-blocks-all-payments.md), and refused every id.

**Fix.** A page counts as served only if its first header has the hash that the live log holds for that height. The same transfers are now paid.
Through the TypeScript SDK, a payment with such a chosen id stayed `unknown` for 8 s before and after the fix: [chosen ids wait for a backfill](j36-client-waits.md).

**Cost.** One more header read per history request.

**Test.** `DamagedUpdatesTest.updateOfAForkDoesNotCountAsServed`, which fails if `recordFetch` compares only the height.
