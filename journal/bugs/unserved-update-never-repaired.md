# An update that a node failed to serve was not repaired

**Status:** fixed.

**Found by** an independent tester of the storage fixes.

**How it showed.** A wiped node's backfill met damaged updates on its three peers. They kept showing a `backfill_height`, although the wiped node soon held every update.

**Cause.** A failed request set the reported height, but started no repair.

**Fix.** It starts one when that height changes. A repeated request does not, because the repairs of two nodes that lack the same update would restart each other without end.

**Failed attempts.** None.

**Cost.** If no holder answers during that repair, the height stays reported, and the damage stays until a wallet's call or the node's own read meets it. A restart still forgets the height until the next such request.

**Test.** `DamagedHeaderTest.unservedUpdateIsRepaired`.
