# The web wallet removed a failed payment before showing it

**Status:** fixed.

**Found by** a reader of the code, as a lead. A developer and an independent tester of the clients each reproduced it in Chromium against a real cluster.

**How it showed.** A payment that failed after ten later ones had finished vanished from the list.

**Cause.** Each result trimmed the list to the ten newest finished payments.

**Fix.** The list is trimmed when the user starts a payment.

**Tests.** `web/test/wallet-attempts.ts`, "a payment that fails after ten"; it failed before the fix.

**Cost.** None.
