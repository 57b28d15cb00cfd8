# The repeat of a recovery key change was reported as failed

**Status:** fixed.

**Found by** an independent tester, under load, and repeated by a developer on a real cluster.

**How it showed.** Once `setRecoveryKey` had applied, its repeat threw `unauthorized` if the former recovery key signed it, and was rejected with `not_permitted` if the signing key did. A caller could discard the wallet's only recovery key as unused.

**Cause.** The change revokes its signer's right to make it, and neither SDK checked whether a refused change was in force.

**Fix.** After a refusal both SDKs read the wallet's keys, and report a completed repeat if the key is in force. A replaced recovery key cannot read, so that read uses the new key: a `WalletKey` in TypeScript, a `KeyFile` in Java.
Given only a public key, a replaced caller still gets `unauthorized`, which is all that it can learn.
The command line never repeats a key and keeps its file after `unknown`, and the web wallet goes by the proven keys, so neither changed.

**Cost.** One read after a refusal.

**Test.** `timeouts.test.ts`, "a repeat of setRecoveryKey completes only if its key is the recovery key"; `WalletRepeatIT.repeatedRecoveryKeyChangeCompletesOnlyIfItsKeyIsInForce`.
