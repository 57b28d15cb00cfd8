# An audit right after a freeze reported a ledger as unavailable

**Status:** fixed.

**How it showed.** `DeclareLostIT` failed once at its final audit, with "ledger 6 height 43: operator 6 answered: no updates". The logs showed that this ledger had certified height 42, and that its members had just endorsed height 54.

**Cause.** An audit replays through the start of the current epoch, which the chain records. Nodes served updates only through their newest certificate, and none covers such a base until the next epoch commits.

**Fix.** A node also serves the updates through that start, if its log holds the same update.

**Test.** `UncertifiedBaseTest`.
