# A repeated recovery misjudged whether the new key was used

**Found by** a tester's script, `recovery-repeat-misjudges-grants`.

**How it showed.** After the new key had created a grant, a repeat exited with 0 and revoked nothing. After a payee had captured an older hold, it failed.

**Cause.** Both SDKs took the history's newest outcome for the key's newest use. A creation has no entry, and a capture is signed by the hold's key.

**Fix.** They skip debits in a grant's scope, and read the open grants: any grant, or a hold that is newer than the key, is a use. A grant that has ended leaves no sign of who created it, like a copy of a key that nobody has used.

**Tests.** `WalletRepeatIT.repeatedRecoveryCountsANewGrantAsUseButNoCaptureOfAnOlderHold`, and "a repeated rotation counts a new grant as use" in `grants.test.ts`.
