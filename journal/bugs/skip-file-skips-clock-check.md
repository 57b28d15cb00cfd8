# A skip file also skipped the check of the chain's clock

**Status:** fixed.

**Found by** an independent tester of the operator's tools.

**How it showed.** The chain started with `skip-unreachable-nodes` and a clock that was 4 hours ahead. It signed although every node showed another time, so a new payment request expired.

**Cause.** One condition lifted both waits, and it held trivially when no node was missing.

**Fix.** The file confirms the clock only if it is written while the chain reports the clocks. Nodes that were skipped stay skipped during that wait.

**Test.** `ChainStartClockTest.skippingANodeDoesNotConfirmTheClock` failed before the fix. `signsNothingUntilMostNodesOrTheSkipFileConfirmTheStep` had asserted the bug, and now requires the wait first.

**Cost.** Skipping a silent node and overriding the clocks takes two writes of the file.
