# Operators or members could take almost all of a node's core thread with small messages

**Status:** fixed

**How it showed.** A review noted that pushed messages have no limit. One peer's share was already bounded. On real processes, 8 and 10 operators that sent forged announcements to a one-core node did not cost it the lead, before the fix or after it.
Two tests showed the gaps that remained.

**Cause.** Each peer's frames were handled at once up to a quarter of the time, with no total, so four peers could take all of it. Waiting peers took turns by frame, so one with costly frames got most of the slice.

**Fix.** All peers together get half of the time at once. The rest waits for the slice, in which each peer gets equal measured time. So any number of peers leave the node's own work about a third of the thread.

**Rejected.** A fixed rate or a penalty: a busy ledger's leader rightly takes most of a member's time, and nothing proves a flood to the chain.

**Cost.** Above half of the thread in peer messages, a frame waits until the end of the loop's turn. A flood still uses the thread's idle time.

**Tests.** `PeerTransportTest.framesOfManyPeersTogetherCannotTakeTheWholeLoop` and `waitingPeersGetEqualTimeAndNotEqualFrameCounts`.
