# Following the leader in the client

The released client knew one node per ledger, learned of a change only from the chain, and backed off exponentially. A failover inside
the quorum would have stayed invisible to it for 2 s, until it escalated every call to every member.

| option | consequence |
| --- | --- |
| Each overdue call asks a second node | A slow leader doubles its quorum's load, in proportion to the backlog. |
| A new call that asks who leads | One round trip faster, but a further message to specify and authorize. |
| One waiting call per ledger probes, every 100 ms (chosen) | At most 10 extra calls a second per ledger and client. The others move when the leader changes. |

Only the chosen option was built. Three rules came from working through failures:

- The first draft counted any answer, and `OVERLOADED`, as a sign of life. A leader cut off from its quorum gives both for ever. Only answers that need an update count.
- After a kill, members name the dead node for a moment. Following that at once is a busy loop, and backing off misses the target. Hence the fixed pause.
- A client that missed a handover cannot verify the new epoch while the chain is down. Blocks are signed and list the records that they change, so it reads them from the nodes.

## Measurements

The longest wait from scheduled arrival to verified receipt, of all transfers from 1 s before to 2 s after the fault. `tarnwell-lab run`, 8 operators with
quorums of 5, 200 transfers a second, a 40 ms round trip added on loopback, 10 s blocks, on a shared machine. A median transfer took 206 to 223 ms.

| fault | seed 1 | seed 2, chain down | seed 3 | target |
| --- | --- | --- | --- | --- |
| SIGKILL | 553 ms | 446 ms | 475 ms | 1 s |
| SIGSTOP | 1,065 ms | 1,212 ms | 975 ms | 2 s |
| SIGTERM | 375 ms | 369 ms | 352 ms | 500 ms |

In seed 1, transfers waited up to 725 ms while the stopped operator restarted and took its lead back.

## Found on the way

A call that found no route, and asked for one just after the first query had ended, waited a whole poll interval (500 ms) for a second query. A test
with 3,000 concurrent calls and hour-long blocks turned that race into a hang.
