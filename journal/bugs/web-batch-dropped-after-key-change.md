# The web wallet deleted a stored batch when its key had been replaced

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** After a rotation elsewhere, unlocking the old key deleted the unfinished batch, unpaid and without a message.

**Cause.** The page kept a batch only after a timeout or an unknown row. `unauthorized` counted as its end, and removed the panel that would have shown the error.

**Fix.** The rule is reversed: an error ends a batch only if it refuses the batch itself, such as an invalid row or a low balance. After any other, the batch stays stored, and the current key continues it.

**Test.** `web/test/wallet-batches.ts`, "it outlasts the unlock of a replaced key"; it failed before the fix.

**Cost.** None.
