# A gateway's error with a known `code` passed for the chain's answer

**Status:** fixed.

**Found by** a developer, on real processes, from a lead of an earlier review or test.

**How it showed.** A gateway answered one query with 502 and `{"code":"not_found"}`. TypeScript's `hasLedger` returned false for an existing ledger, and Java's `listLedgers` failed at once.

**Cause.** Both SDKs took any JSON error with a known `code` for a problem document.

**Fix.** Its `type` must be `urn:tarnwell:problem:CODE`, which every release sends. Any other error is retried.

**Test.** `ResponseBufferTest.codeCountsOnlyInAProblemDocument` failed before the fix. `timeouts.test.ts` has that body too. Three mock servers now send the `type`.

**Cost.** A proxy that removes `type` turns final errors into timeouts.
