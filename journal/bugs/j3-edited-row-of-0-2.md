# An edited row of a batch of release 0.2 is paid twice (J3)

**Status:** a limit of signatures that earlier releases made; see [the argument](#with-parts).

**Found by** an earlier review of batches ([batch-identity.md](../batch-identity.md)).

**How it showed.** Release 0.2 signs a row and is interrupted. Within 30 blocks the row gets another address, and the batch is continued with this release. The old signature then arrives, and both forms are paid.

**Cause.** Release 0.2 commits no claim, and a signature in flight leaves no trace on the ledger.

**No fix.** Take two runs of a batch with one row. In the first, the batch is new. In the second, release 0.2 has signed the row with another address, and the network still holds that request.
The client and every node have seen the same in both. The first must pay, also while the chain is down and no signature expires, so the second pays too.
A node cannot refuse the late request either: it cannot derive the batch from an id, so that request looks like a row of another batch, which it must apply.

**Failed attempt.** The commit "Wait after recent slots without a claim", which the next one reverts, covers a batch of which some rows have arrived: it refuses a run for 31 blocks after the newest of them.
Nothing shows which rows were in flight, so it also refuses the unedited file, which is the documented way to continue. Five shared cases of `batches.json` and two other tests failed, and the test below still paid twice.
The upgrade steps of 0.3.0 say to wait 30 blocks before such an edit.

**Tests.** `BatchOverlapTest.editedRowWhoseSignatureOfRelease02IsInFlightIsPaidOnce` is marked as expected to fail.

## With parts

The argument above still holds: a plain transfer does not name its batch, so the ledger cannot tie it to a part, and no read shows it before it applies.
To wait 30 blocks before every new batch would stop batches while the chain is down, and would not stop an old client that signs later.
The same goes for an earlier release that runs with other rows while a part is in flight, since it does not read parts. Between clients with parts the case does not exist.

**What is guaranteed.** A row has the id that a client of 0.3.0 or later gives it, so the ledger applies one of the two signatures. For 0.2 that holds for a recipient with one row, also after an edit of its amount or memo.
The claims of 0.3.0 and later still refuse an edit until they expire.

**Tests.** `LegacyBatchTest.signatureInFlightCannotApplyOnceAPartHasPaidItsRecipient` replaces the expected failure. The other tests of that class and `BatchPlanTest` cover the rest.

## Independent check

**Accepted.** The old signature is a valid transfer that names no batch. Format 4 could refuse it only by refusing every transfer of a released client. It expires within 30 blocks, and the upgrade steps name that wait.
