# A repeat said that the current key was revoked

**Status:** fixed.

**Found by** an independent tester of the Java SDK and the command line.

**How it showed.** After an interrupted `pay --id` and a rotation whose file replaced the old one, the repeat failed for 30 blocks.

**Cause.** `RequestSender` resent the stored request, which the old key had signed.

**Fix.** It ignores a stored request of another signer, and signs the id again after the proof of absence.

**Test.** `WalletRepeatIT.pendingRequestOfAReplacedKeyIsSignedAgain`. It failed before the fix.

**Cost.** None.
