# The changelog omitted that a revocation uses up its grant's id

**Found by** a tester's script, `revocation-blocks-later-creation`: `grant revoke ID` and then `grant create --id ID` completed under 0.4.0, and is `expired` now.

**Cause.** A revocation first cancels the id, so that a delayed creation cannot follow it. That is intended, and was undocumented.

**Fix.** A row in the upgrade table, and a sentence in docs/grants.md. `grants.test.ts` tests the behavior.
