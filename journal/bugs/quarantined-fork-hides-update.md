# A fork in one replaced store hid the committed update in another

**Status:** fixed.

**Found by** a developer, from the code.

**How it showed.** Only in a unit test: of two quarantined stores with different updates at one height, a node served only the first. A backfill would stall if the second held the last copy of the committed one.
It was not tried on real processes.

**Cause.** `FetchHistory` names a height and no hash, and `Archive` stopped at the first store with that height.

**Fix.** The node sends one page for each distinct update in those stores. The requester already discards a page with another hash.

**Test.** `ArchiveTest.forkInOneQuarantinedStoreDoesNotHideTheUpdateInAnother` failed before the fix.

**Cost.** One more page per fork, which counts against the peer's budget.
