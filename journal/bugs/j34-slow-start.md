# A slow start causes a takeover, and costs seats (J34)

**Status:** a limit.

**How it shows.** Performance runs showed blameless takeovers around cold starts; their logs were not kept. In the simulator, all nodes restart, and two members of five start 80 s after the others.
Their ledger freezes, and the chain redraws both seats. The operator keeps its ledger and stake, and the late nodes are candidates again once they have proven their presence.

**Why it stays.** A member that starts late looks the same as a dead one, and a ledger that lacks two members of five commits nothing until they are replaced. Nodes already wait 20 s after their own start, and the chain
3 blocks more. A longer wait is a longer outage whenever a machine does not return from a power loss. To avoid it, start all nodes within 20 s, or start the chain last.

**What was tried.** A wait of 120 s instead of 20 s, in the simulator:

| two members start | wait of 20 s | wait of 120 s |
| --- | --- | --- |
| after 85 s | outage of 77 s, seats lost | outage of 85 s, seats kept |
| after 200 s, or never | outage of 77 s, seats lost | outage of 166 s, seats lost |

It passes the test and only moves the limit. A run in which the members start after any given time is identical, until then, to one in which they are dead. So whatever replaces dead members in finite time, as promised,
also replaces some late ones. Returning a seat afterwards was not built: members could then stall a ledger again and again, and never lose their seats.

**Independent review.** The argument holds. Until a late member starts, its run equals that of a dead one, which must be replaced in finite time.

**Test.** `HonestOperatorPenaltyTest.slowStartCostsOnlyTheLateMembersSeats` shows what is guaranteed. `slowStartBeforeTheChainsCostsNoSeat` passes.
