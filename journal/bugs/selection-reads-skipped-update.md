# A member crashed while it selected a base

**Found by** runbook seed 51005735, in the new [selection of a base](../declared-base-selection.md). No release had it.

**Cause.** The member had installed a snapshot above the selection's floor. The comparison with the peer ledgers read every update above that floor, also those that the snapshot had skipped.

**Fix.** It begins above the history's gap.

**Test.** `RunbookSeedsTest.selectionSurvivesASnapshotAboveItsFloor`, which pins that seed.
