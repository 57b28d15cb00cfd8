# The web wallet paid a removed row after a batch's name was typed in another case

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** `Payroll January` timed out unsent. The user removed a row, and paid the file as `payroll january`. After a reload the page paid the removed row without a review.

**Cause.** The page keyed a stored batch by its typed name, so the corrected run did not replace the first record.

**Fix.** Records and runs are keyed by the batch's UUID. A record under a name still continues, and a new run replaces it. If an earlier page has stored several records of one batch, none continues until the user reviews the file.
A single record that an earlier page has left behind looks like any unfinished batch, and continues.

**Failed attempts.** Continuing the record with the newest review. Records of 0.3.0 do not store its height.

**Tests.** "a name in another case replaces it" and "only an unambiguous record" in `web/test/wallet-batches.ts` failed before the fix.

**Cost.** None.
