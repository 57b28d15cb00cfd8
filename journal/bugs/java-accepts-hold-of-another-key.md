# Java clients showed a hold of another key as the payee's

**Found by** a tester's script, `java-accepts-hold-of-another-key`.

**How it showed.** A dishonest leader answered a shop's `GetGrant` with the valid proof of a hold whose key the payer had kept. The shop's check passed, and its capture was rejected.

**Cause.** Only the node compared the grant's key with the caller's.

**Fix.** `GrantChecks.verifyGrant` takes the key, as TypeScript already did.

**Test.** `EndedEpochAnswersTest.validProofOfAnotherKeysGrantIsRefused`.
