# A grant survived the revocation of its UUID key

**Status:** fixed.

**Found by** an independent tester of [the fix for UUID keys](derived-id-pays-after-uuid-key.md), on real processes.

**How it showed.** The gateway created a grant with the key K, so its id was the derived D. `createGrant` with K completed as a repeat. The revocation of K gave `no_grant`, and the grant still paid.

**Cause.** Aliases applied to a request's id, and not to the grant that it names.

**Fix.** A revocation already looks up the creation, and now ends the grant under that outcome's id. A grantee still needs the id of the creation's result.

**Cost.** In TypeScript, one more lookup if the grant's id has aliases.

**Tests.** `GrantRevocationTest.revocationOfAKeyEndsTheGrantThatAGatewayHasCreatedWithIt` and `repeats.test.ts`.
