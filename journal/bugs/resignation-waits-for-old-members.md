# A node lists its former ledgers while most of their members run 0.3.0

**Status:** fixed. A network has [one peer protocol](../one-peer-protocol.md), so its members cannot run 0.3.0.

**Found by** an independent tester of the operator's tools.

**How it showed.** The only upgraded node of a network resigned. After 50 blocks `operator status` still listed four ledgers as `former`, so the manual forbade stopping the node. Nothing was lost.

**Cause.** A node that has left a ledger polls the members until a majority holds the history. A node of 0.3.0 ignores that poll.

**What is fixed.** The next epoch's members send heartbeats to the leaving node until the chain records the handover, also under 0.3.0. These have the form of a poll's answer, and the recent ones now count as answers.

**What remains.** The ledger stays listed if the node restarts afterwards, if a freeze ended its epoch, or if the members finish copying the history after the handover. It leaves the list once a majority of them is upgraded.
No peer message makes a node of 0.3.0 tell a former participant about its history, and assuming that it holds the history could lose the last copy. Storing the answers would cover only the restart, needs a new stored row, and was not tried.

**Cost.** One heartbeat in memory for each ledger and member of a pending epoch.

**Tests.** `FormerReplicaTest.resignedNodeLeavesMembersOfThePreviousRelease` fails without the fix. `restartedNodeLeavesMembersOfThePreviousRelease` is marked as expected to fail. Both model the old members by dropping the poll.
