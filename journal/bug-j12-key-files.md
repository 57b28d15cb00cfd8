# The recovery key lies beside the signing key, and old key files did not open (J12)

**Status:** open for the recovery key. Fixed for the key files.

**Found by** earlier reviews ([keys-by-default.md](keys-by-default.md)).

**How it showed.** Until the owner moves `KEY.recovery`, a thief of the directory gets both keys. A key file whose passphrase release 0.2 had decoded as ASCII or Latin-1 opened on the command line, but in neither SDK nor the web wallet.

**Cause.** `wallet create` gets one path and one passphrase. Only the command line tried the old decodings.

**Fix.** Both SDKs try those decodings after a passphrase fails. A file from a locale with another charset opens on the command line in that locale, where `wallet passphrase` converts it.

**What is open.** Any default location is readable by the same thief, and the command has no second secret. Requiring `--recovery-key` would break every script, and a script could still name the same directory.
Writing no recovery key is worse: the thief then names one.

**Tests.** `KeyFilesTest.readsAFileWhosePassphraseRelease02DecodedByItsLocale`, and its counterpart in `files.test.ts`, which failed before the fix.
`WalletRepeatIT.newWalletLeavesNoRecoveryKeyBesideItsSigningKey` is marked as expected to fail.

**Cost.** A wrong passphrase with non-ASCII characters takes three key derivations.
