# During a chain outage, an old cached route never caught up

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** With a route from 1,100 blocks before a change of members, every `wallet pay` timed out with an unknown epoch.

**Cause.** The Java SDK took one page of 8 blocks from a node per poll interval, at most 960 blocks per timeout, and each command starts again.

**Fix.** It takes pages one after another for a tenth of a block per query.

**Tests.** `ClientOutageTest.routeThatIsManyPagesBehindCatchesUpWithinOneTimeout`.

**Cost.** None. The progress is still not stored, and a route from before the day of blocks that nodes keep needs the chain.
