# A skip file skipped running nodes whose host name has two addresses

**Status:** fixed.

**Found by** an independent tester of [the fix for unroutable nodes](skip-file-skips-unroutable-nodes.md).

**How it showed.** A restored chain started beside `skip-unreachable-nodes`. The first address of the nodes' host name refused connections, and the second, where they ran, had no route. The chain signed a second branch, without a completed withdrawal.

**Cause.** If no address accepted, `HostAddresses` chose the first, whose refusal counted as a stopped node.

**Fix.** It prefers an address that does not refuse.

**Test.** `HostAddressesTest.addressThatTimesOutIsPreferredToOneThatRefuses` failed before the fix.

**Cost.** A connection to a stopped server whose name also has a silent address fails by its timeout, not at once.
