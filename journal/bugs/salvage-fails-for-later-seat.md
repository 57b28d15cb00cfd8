# `operator salvage` exited with 1 for a ledger that the damaged store never held

**Status:** fixed. **Found by** a tester's script `salvage-fails-for-later-seat`: a node replaced its store, got a new seat, and then salvaged the old store. Nothing was lost.

**Cause.** An unreadable database may hide any row, so every current ledger of the node counted as possibly hidden in it.

**Fix.** A node stores no update whose chain height is above its newest block. If the store's record of that block is provably its last, and the node's log has no gap and has committed an update with a greater chain height, the store hides nothing.
Comparing the seat's first epoch was rejected: the store may be another operator's, which held the ledger earlier.

**Cost.** None. The command still exits with 1 if the damage also hides the store's newest block, or until the node has the whole history of the new ledger.

**Test.** `LedgerSalvageTest.damageHidesNoUpdateOfAStoreWhoseIntactTipIsOlderThanTheLog`.
