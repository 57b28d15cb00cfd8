# `recover` reported success and revoked nothing

**Status:** fixed.

**Found by** an independent tester of the Java SDK and the command line.

**How it showed.** A second recovery with the same `--output` exited with 0 and claimed to have revoked the other keys. The stolen key still paid, and the thief's view key still read.

**Cause.** Any file that held the current key counted as the repeat of an interrupted run.

**Fix.** `KeyChanger` accepts such a repeat only if the key's `SIGNING_KEY_SET` is the newest entry that answers a request of the wallet. Then no view key can exist, and the key has signed nothing that applied. Otherwise it is a conflict, and the command asks for a new `--output`.
A true repeat says that it changed nothing. Refusing every repeat was rejected, because a recovery that timed out and applied could then never succeed.

A copy of a key that nobody has used leaves no trace, so that command is the same as a repeat. It exits with 0, and says that a copied file needs a new `--output`.

**Test.** `WalletRepeatIT.recoveryToAKeyInUseIsRefused`. It failed before the fix.

**Cost.** A repeat reads the history back to the wallet's newest request. A repeat after the new key was used exits with 1.
