# TypeScript signed an expired batch row again without reading the history

**Status:** fixed.

**Found by** an independent tester of the clients' fixes.

**How it showed.** A run lost its connection until a row's signature had expired. The row was paid by hand, the connection returned, and the run paid it too. The web wallet did the same.

**Cause.** The run read the history once per group of rows, and `RequestSender` renewed an expired signature by itself. The first signature had the same gap: an outage could delay the claim's renewal or the proof of absence, which followed the read.

**Fix.** The read is the last step before every signature. Java already had that order.

**Tests.** "a row that is paid by hand before signature N is not signed" in `sdk-typescript/test/batches.test.ts`. Both cases failed before the fix.

**Cost.** Rows whose proofs of absence arrive at different times need a read, and a signature, for each such set. This was not measured.
