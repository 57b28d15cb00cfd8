# A censor that acknowledges no heartbeat keeps its stake (J43)

**Status:** a limit.

**How it shows.** The design of the [failure detector](../failure-detector.md) found it. The operator omits escalated requests and ignores its members' heartbeats. It loses the lead each time, and every request completes
within 3 blocks. No member accuses it.

**Why it stays.** It sends exactly what an honest operator sends whose inbound links lose messages. Blaming it would seize that operator's stake too.

**Independent review.** The argument holds. The members receive the same messages from an honest operator with lossy inbound links, so any rule that seizes one stake seizes both.

**Test.** `UnpenalizedFaultTest.censorThatAcknowledgesNoHeartbeatDelaysNoPaymentBeyondThreeBlocks` shows what is guaranteed. `censorThatAcknowledgesHeartbeatsLosesItsStake` passes.
