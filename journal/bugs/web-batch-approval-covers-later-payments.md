# A resumed web batch paid a row twice under an earlier approval

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** The user approved one row that resembled an earlier payment, and the batch stopped in an outage. Another row was then paid by hand. At the next unlock the batch paid it again without a question.

**Cause.** The approval was stored as `allowsSimilarRows`, which covers every row and every payment, also later ones.

**Fix.** A review returns the `sequence` of the newest history entry, and a batch's `reviewedSequence` limits the approval to the entries through it. The page stores and passes it. A list of approved debit ids would not do:
a review names one debit per row, so an approved one could hide a newer one.

**Tests.** `web/test/wallet-batches.ts`, "an approval does not cover", failed before the fix. `sdk-typescript/test/batches.test.ts` covers a later payment of the approved row itself.

**Cost.** A batch that the previous page stored with an approval stops, and asks again.
