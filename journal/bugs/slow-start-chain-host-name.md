# A slow start forfeited the stake behind some host names

**Status:** fixed

**Found by** an independent tester of the fixes.

**How it showed.** A node reached the chain by a name with an underscore, or whose first address refused connections. Its start took 55 blocks, and its seized stake was forfeited
despite the [redemption during a start](conversion-forfeits-stake.md). With a plain name the stake returned.

**Cause.** `StartupRedeemer` used the JDK's HTTP client directly, which refuses underscores and tries only a name's first address. The unchecked exception also ended its thread.

**Fix.** It sends through `JdkTransport`, as the Java clients do, and logs any failed poll and goes on.

**Test.** Both cases of `StartupRedeemerTest.redeemerReachesTheChainByAHostName` timed out before the fix.

**Cost.** None.
