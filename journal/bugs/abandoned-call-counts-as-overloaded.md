# An abandoned call counted as overloaded

**Status:** fixed.

**Found by** a developer, as a rare failure of `WalletApiTest.dropsTheQueuedCallsOfAClientThatHasGone`.

**Cause.** While its thread closes a channel, that is briefly active and not writable. A queued call took it for a slow reader, so the metrics counted an `overloaded` answer.

**Fix.** A connection counts as closed as soon as the node aborts it.

**Test.** That test failed in its fifth repetition on a loaded machine, and passes 150 with the fix.

**Cost.** None.
