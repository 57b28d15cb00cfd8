# A restored node behind a slow link does not catch up

**Status:** fixed.

**Found by** a developer, after [the fix of backfills and snapshots](slow-link-never-syncs.md).

**How it showed.** On real processes with 200,000 wallets, 2 s blocks and 40 Mbit/s for all links together, 2 of 4 nodes restored backups that were about 4,800 updates old.
After 260 s and 1.3 GB, both were at height 369, and the ledger had certified nothing in over 20 epochs. The one that was watched had its whole history 30 s after the limit was removed.

**Cause.** `Synchronizer` repeated `FetchUpdates` on every tick, and on every heartbeat of a frozen epoch, also while a response was under way. Duplicate pages filled the link.
The repair of damaged updates and the fetching of blocks from peers did the same.

**Fix.** `FetchPacer` measures each peer's latency from the last request for the page's height, so a lost request adds nothing. While a page is under way, a peer with a latency of a tick or more is not asked for twice that latency.
Fast peers are asked as before, which keeps a dishonest peer from delaying a replica. The two single requests of a view change are never deferred.

On real processes with 2 s blocks and 8 Mbit/s for all links, a member was about 950 updates behind. Before the fix it had 345 after 120 s, and now it had all after 55 s. Each is one run.

| attempt | verdict |
| --- | --- |
| One timeout for all peers | Rejected on paper: a dishonest peer raises it by answering just in time. |
| Allow the next request after any page with new updates | Two overlapping pages stayed in flight, and the member had 1,414 of 2,017 updates after 25 blocks. Only the newest request's page counts now. |

**Cost.** On a slow link, a lost page is requested again after up to 64 ticks instead of one. If every honest peer is slow, a dishonest one that sends small pages defers each for up to 16 times its latency.

**A related mistake.** A node gave the chain a fixed 10 s for a page of up to 1 MiB, and then started again. That timeout now doubles up to 80 s until the node has the tip. `SlowBlockPageTest` failed before.

**Unchanged.** A channel's backlog is pulled at a fixed interval, but it is one message, so the repeats end with the first response.

**Tests.** In `SlowLinkTest`, `restoredMemberFetchesRecentUpdates`, `memberFetchesBlocksFromPeers` and `repairOfDamagedUpdatesFinishes` failed before. `slowPeerDoesNotKeepAMemberFromTheFastOnes` guards the fast path.
