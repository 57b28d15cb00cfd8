# A restarted member ran its ledgers at `disk_full` without end

**Status:** fixed. **Found by** a tester's script `member-runs-on-at-disk-full`. [An earlier fix](paused-majority-stalls-ledger.md) caused it.

**Cause.** A member of a stalled ledger ran until it had seen its removal end. It kept that in memory, and the chain starts no second removal for a vacated seat.

**Fix.** At `disk_full` it waits at most 10 blocks for a removal to start.
Taking the chain's absence flag as the end of a removal failed `DiskLevelTest.membersWhoseDisksFillTogetherAreReplaced`.

**Cost.** Each restart beside a stalled ledger still writes into the working space for those 10 blocks.

**Test.** `DiskLevelTest.restartedMembersWithoutAReplacementStayPausedOnFullDisks`.
