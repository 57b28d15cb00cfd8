# The recovery key lies beside the signing key, and old key files did not open (J12)

**Status:** a limit for the recovery key. Fixed for the key files.

**Found by** earlier reviews ([keys-by-default.md](../keys-by-default.md)).

**How it showed.** Until the owner moves `KEY.recovery`, a thief of the directory gets both keys. A key file whose passphrase release 0.2 had decoded as ASCII or Latin-1 opened on the command line, but in neither SDK nor the web wallet.

**Cause.** `wallet create` gets one path and one passphrase. Only the command line tried the old decodings.

**Fix.** Both SDKs try those decodings after a passphrase fails. A file from a locale with another charset opens on the command line in that locale, where `wallet passphrase` converts it.

**What remains.** Any default location is readable by a thief of the user's files, and the command has no second secret. Writing no recovery key is worse: the thief then names one.

**Why the rest is a limit.** The brief's adversaries are operators and members, not a reader of the user's files. Whoever reads every file that `wallet create` could write, and knows its passphrase, holds all that the owner holds.
What is guaranteed: `--recovery-key` writes that key only where the user says, such as to removable storage; the command says to move it; and a recovery key that is kept apart takes the wallet back.

**Failed attempts.** Two changes were built, and run on a real cluster:

| change | result |
| --- | --- |
| Write the recovery key under `XDG_DATA_HOME` by default | It left the wallet's directory, but not the home directory. After a restore of the wallet's directory alone, `recover` had no key, and `rotate-key` exited with 1 and advised moving the funds. Without the change both completed. So an ordinary backup, or a container with one volume, loses a key that cannot be replaced. |
| Require `--recovery-key` outside the wallet's directory | `wallet create` as in the README exited with 1. `--recovery-key ../a.recovery` passed, which leaves both keys on one disk, and a plain `rotate-key` then exited with 1. It breaks every script, and cannot tell whether a path is offline. |

**Tests.** `KeyFilesTest.readsAFileWhosePassphraseRelease02DecodedByItsLocale`, and its counterpart in `files.test.ts`, which failed before the fix.
`WalletRepeatIT.recoveryKeyThatIsKeptApartDefeatsAThiefOfTheWalletsDirectory` replaces the expected failure.

**Cost.** A wrong passphrase with non-ASCII characters takes three key derivations.

## Independent check

**Accepted, as outside the brief.** It is not impossible: the command could print the key instead of storing it, or ask for a second passphrase.
But the printed key of an unattended `wallet create` lands in a log or is lost, and a script keeps both passphrases in one place. Each replaces the theft by the loss of a key that cannot be replaced.
Only the user can supply a second location, and `--recovery-key` takes it. Until the key is moved, a thief gains as much as from a wallet without one.
