# A wrong clock at the chain's start, and a suspend of its host, shifted every ledger's time

**Status:** fixed.

**Found by** the developers as a known limit, and by a reviewer of the code. Both repeated on real processes under libfaketime.
A chain that started 50 minutes ahead stamped its blocks so. After an emulated suspend of 8 hours (the wall clock and `/proc/uptime` advance, the monotonic clock does not) block time was 8 hours behind.

**Causes.** A start asked the nodes' clocks only if the host's was over an hour ahead of the newest block. That misses smaller errors and every clock that is behind.
A running chain measured elapsed time with a clock that stops during a suspend, so the suspend looked like a step, which it follows at a tenth of the elapsed time.

**Fix.** Every start waits until most of the answering nodes' clocks are within 5 minutes. Elapsed time comes from `/proc/uptime`, which counts a suspend.
Following a step that most nodes confirm was rejected: one bad time server would then expire requests early everywhere.

**Tests.** `ChainStartClockTest.signsNothingWhileMostNodesShowAnotherTime` failed before. `HostSuspendTest` checks that blocks follow the uptime file. Both reproductions pass. No real suspend was run.

**Cost.** A start waits while half of the answering nodes have wrong clocks, until the skip file exists. An error under 5 minutes, or one that most nodes share, is still adopted.
A paused virtual machine whose uptime stops too lags until the chain is restarted.
