# An edited row of a batch of release 0.2 is paid twice (J3)

**Status:** open.

**Found by** an earlier review of batches ([batch-identity.md](batch-identity.md)).

**How it showed.** Release 0.2 signs a row and is interrupted. Within 30 blocks the row gets another address, and the batch is continued with this release. The old signature then arrives, and both forms are paid.

**Cause.** Release 0.2 commits no claim, and a signature in flight leaves no trace on the ledger.

**No fix.** If none of its rows has arrived, such a batch looks exactly like a new one. So the only complete rule makes every new batch wait 30 blocks, and so for the chain.
Waiting only if a batch has used slots but no claim would miss that case, and was not built. The upgrade steps of 0.3.0 say to wait 30 blocks before such an edit.

**Tests.** `BatchOverlapTest.editedRowWhoseSignatureOfRelease02IsInFlightIsPaidOnce` is marked as expected to fail.
