# A batch took gateway payments for rows of release 0.2

**Found by** a tester's script `batch-mistakes-gateway-payment`.

**How it showed.** `pay-batch` refused a row that shared only its amount or its recipient with a gateway's payment, at any age.

**Cause.** Every version 8 id that derives from no name counted as a possible row of release 0.2. That includes the gateway's ids, and the rows of splits and of batches with a UUID.

**Fix.** A debit whose salt marks it as a row does not count. Nor does an id of the gateway's form, in a wallet without an entry before format 3, as every gateway's wallet is.

**Cost.** The review misses 1 in 256 rows that a client of 0.2 paid after the upgrade, and 1 in 4 if the wallet is younger than the upgrade. One recognized row refuses the batch, and the rule of 5 days still covers all.

**Tests.** `BatchReviewTest.gatewayPaymentsAndRowsOfOtherBatchesAreNotOfRelease02`, `batches.test.ts`.
