# A repeated rotation reported the wallet's only signing key as replaced

**Status:** fixed.

**Found by** an independent tester of the client fixes. [The search for replaced keys](repeated-recovery-reinstalls-replaced-key.md) introduced it.

**How it showed.** The first call's request applied while its repeat read the history. The repeat failed with `unauthorized`, or said that the new key "has been replaced, and may have been stolen".

**Cause.** The search assumed that the signing key did not change during it. In TypeScript and the command line it also counted the current key.

**Fix.** If the search loses access, or in TypeScript finds the key, the SDKs read the keys again and confirm the earlier rotation. The command line's own search is deleted, since the SDK's follows it.

**Tests.** `WalletRepeatIT.repeatedRotationCompletesIfTheKeyIsInstalledDuringItsHistoryScan`, and "a rotation repeated with" in `repeats.test.ts`. They failed before the fix.

**Cost.** None. An `--output` that holds a replaced key is now refused with "has been replaced", not "already exists".
