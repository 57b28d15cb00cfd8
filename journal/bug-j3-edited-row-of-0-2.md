# An edited row of a batch of release 0.2 is paid twice (J3)

**Status:** open.

**Found by** an earlier review of batches ([batch-identity.md](batch-identity.md)).

**How it showed.** Release 0.2 signs a row and is interrupted. Within 30 blocks the row gets another address, and the batch is continued with this release. The old signature then arrives, and both forms are paid.

**Cause.** Release 0.2 commits no claim, and a signature in flight leaves no trace on the ledger.

**No fix.** Take two runs of a batch with one row. In the first, the batch is new. In the second, release 0.2 has signed the row with another address, and the network still holds that request.
The client and every node have seen the same in both. The first must pay, also while the chain is down and no signature expires, so the second pays too.
A node cannot refuse the late request either: it cannot derive the batch from an id, so that request looks like a row of another batch, which it must apply.

**Failed attempt.** The commit "Wait after recent slots without a claim", which the next one reverts, covers a batch of which some rows have arrived: it refuses a run for 31 blocks after the newest of them.
Nothing shows which rows were in flight, so it also refuses the unedited file, which is the documented way to continue. Five shared cases of `batches.json` and two other tests failed, and the test below still paid twice.
The upgrade steps of 0.3.0 say to wait 30 blocks before such an edit.

**Tests.** `BatchOverlapTest.editedRowWhoseSignatureOfRelease02IsInFlightIsPaidOnce` is marked as expected to fail.
