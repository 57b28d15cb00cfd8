# The chain silently ignored a skip file that was touched too early

**Status:** fixed.

**Found by** an independent tester of the operator's tools.

**How it showed.** A stopped node's host dropped packets. As the upgrade step said, the file was touched "after the start", but before `/ready` named the node. The chain kept asking for the file.

**Cause.** A touch refers to the nodes that the chain has named. The upgrade step was wrong, and nothing said that the file had no effect.

**Fix.** The step says to wait for the names. `/ready` and the log say that the file predates the report, and must be touched again.

**Rejected.** The tester's script required the early touch to end the wait. But the chain sees the same if that node is only cut off and alone holds the newest blocks, and nobody has yet been told that it is missing.
The script's replacement runs both cases. It requires no fork in that one, and in the other the report and a start within the same 30 s of the next touch.

**Cost.** A second touch.

**Test.** `ChainRecoveryTest.touchBeforeTheFirstReportSkipsNoNodeAndIsReported`.
