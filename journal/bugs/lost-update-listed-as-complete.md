# A node listed a history with a lost update as complete

**Status:** fixed.

**Found by** a developer, who repeated a lead in the simulator.

**How it showed.** An update was lost on every node, and a wiped member's backfill stopped there. The operator had failed to serve that update, and its status showed no missing height.

**Cause.** The status counted only the gap that a snapshot leaves.

**Fix.** It also counts the update that the node has failed to serve, until that is repaired or a peer fetches it or a later one. No status reads the whole history, so damage that no peer is asking for does not show.

**Failed attempts.** None.

**Cost.** None.

**Test.** `DamagedHeaderTest.historyWithAnUnservedUpdateIsIncomplete`.
