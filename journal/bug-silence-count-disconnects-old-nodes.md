# A newcomer of 0.3.0 closes the connection on a silence count

**Status:** open.

**Found by** an independent tester of the core's fixes, with 4 of 7 nodes upgraded. An operator and one of its members were killed, and a node of 0.3.0 took the seat. It logged `peer_rejected` with `unknown tag=72`
six times in 3 blocks, and suspected running leaders of other ledgers. Those suspicions came from minorities, and no promise was seen broken. Several old newcomers at once were not tried.

**Cause.** The fix of [J39](bug-j39-redraw-restarts-silence.md) sends a message that 0.3.0 cannot decode.

**Why it stays.** The sender [cannot recognize such a peer](bug-old-members-relay-no-redemption.md). Without the message, a silent operator keeps its ledger past the deadline on any network. The resets end with the upgrade.

**Test.** `SilenceCountTest.newcomersReceiveNoCountThatThePreviousReleaseRejects` is marked as expected to fail. It shows that the message is sent; the simulator runs no node of 0.3.0.
