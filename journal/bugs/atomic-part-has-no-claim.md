# An atomic batch was not ordered against a run of release 0.3.0

**Found by** a tester, by reading the code.

**How it showed.** In a test, an atomic run paid its row although a client of 0.3.0 had just claimed the batch with another recipient.

**Cause.** A part carries its claim as a rejected row, which would reject an atomic part.

**Fix.** Both SDKs commit the claim by itself before such a part, with an expiry that is no earlier.

**Cost.** One more commit and one rejection per atomic batch. `sendSplit`, which no client of 0.3.0 has, sends no claim.

**Tests.** Two tests of `LegacyBatchTest`, and one of `batches.test.ts`.
