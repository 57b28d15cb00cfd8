# A skip file also skipped the check of the chain's clock

**Status:** fixed.

**Found by** an independent tester of the operator's tools.

**How it showed.** The chain started with `skip-unreachable-nodes` and a clock that was 4 hours ahead. It signed although every node showed another time, so a new payment request expired.

**Cause.** One condition lifted both waits, and it held trivially when no node was missing.

**Fix.** The file confirms the clock only if it is written while the chain reports the clocks. Nodes that were skipped stay skipped during that wait.

**Test.** `ChainStartClockTest.skippingANodeDoesNotConfirmTheClock` failed before the fix. `signsNothingUntilMostNodesOrTheSkipFileConfirmTheStep` had asserted the bug, and now requires the wait first.

**Cost.** Skipping a silent node and overriding the clocks takes two writes of the file.

The same tester found two more bugs in this recovery:

- The upgrade step said to touch the file "after the start", which has no effect before `/ready` names the node. The step now says so, and the tester's script, which follows the old wording, still fails.
  Accepting an earlier write would let a start script skip a running node, and fork the chain.
- The chain never reached a node whose name had two silent addresses first. Such a node now [answers by itself](bug-chain-waits-for-moved-node.md), and the script passes. A node of 0.3.0 does not.
