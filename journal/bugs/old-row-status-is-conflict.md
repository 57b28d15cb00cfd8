# The status of a rare row that an earlier release paid is a conflict

**Status:** a limit of rows that release 0.3.0 and earlier paid.

**Found by** an independent tester of the clients' fixes, on real processes.

**How it shows.** Release 0.3.0 paid a batch whose id is a random UUID. One in 65,536 of its rows has an id of a payment request's form, and `wallet status` of that id exits with 1, as in 0.3.0.
A repeat of the batch reports the row as paid.

**Why no fix is possible.** The lookup gets only the id, and the ledger holds only a plain debit under it. The same is true of [a plain payment under an unpaid request's id](plain-payment-under-request-id.md),
for which `completed` is wrong. Answering `completed` for both was tried, and caused that bug. An error is the safer answer.

The id is a hash, so it shows neither the batch nor the request that it may derive from, and format 4 adds nothing to old entries.

**What is guaranteed.** The lookup fails with a conflict that carries the debit's proof, and never gives a wrong status. The batch's review reports the row as paid, and a repeat does not pay it again.

**Test.** `ReservedIdTest.rowOfAnEarlierReleaseWhoseIdHasTheFormOfARequestsIdIsReportedByItsBatch`.

## Independent check

**Accepted.** The answer is an error with the debit's proof, not a wrong status. Only the batch's id tells the row from a plain payment, and the lookup by id does not get it. New rows have a marker.
