# A delayed creation could follow the revocation of its grant

**Found by** a tester, by reading the code.

**How it showed.** In a test, the revocation of a grant whose creation was `unknown` ended with `no_grant`, and the creation then applied.

**Cause.** The two requests have unrelated ids.

**Fix.** Both SDKs first commit a `Cancel` under the grant's id, unless that has an outcome.

**Cost.** One more round trip per revocation.

**Tests.** `GrantRevocationTest`, `grants.test.ts`.
