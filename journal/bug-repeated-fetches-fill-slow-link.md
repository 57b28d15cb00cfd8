# A restored node behind a slow link does not catch up

**Status:** open.

**Found by** a developer, after [the fix of backfills and snapshots](bug-slow-link-never-syncs.md).

**How it shows.** On real processes with 200,000 wallets, 2 s blocks and 40 Mbit/s for all links together, 2 of 4 nodes restored backups that were about 4,800 updates old.
After 260 s and 1.3 GB, both were at height 369, and the ledger had certified nothing in over 20 epochs. The one that was watched had its whole history 30 s after the limit was removed.

**Cause.** `Synchronizer` repeats `FetchUpdates` on every tick, also while a response is under way, so duplicate pages fill the link. The simulator shows that; the real run's traffic was not broken down.
The two nodes also installed snapshots at heights below 300, apparently each other's, and began a backfill after each.

**Why it is open.** No fix was attempted, because no time was left to test one. That repetition also keeps a dishonest peer from delaying a replica, so a longer interval affects failover.

**Test.** `SlowLinkTest.restoredMemberFetchesRecentUpdates` is expected to fail with a queue: the member has 192 of 2,017 updates after 25 blocks. With the same delay and no queue, it catches up.
