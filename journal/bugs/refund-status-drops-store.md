# The status of a refunded payment makes a node with one damaged bit drop its store

**Status:** fixed.

**How it showed.** An independent tester of the fixes inverted a bit in an update's body on each node, and asked for the status of refunded payments. In its last two runs all four nodes moved their stores aside, and payments stopped.

**Cause.** The check of [a refusal's credential](j44-public-refusal.md) reads the update's body, outside the guard that [a wallet's reads](history-read-drops-every-store.md) had just been given.

**Fix.** That read is guarded too, so the call gets `unavailable` and the node repairs the update.

**Test.** `DamagedRefusalTest`, which failed before. No cost.
