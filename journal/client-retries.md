# Client batching and retries

The choices below are reasoned. None has been benchmarked against its alternative.

## Batching

A batch holds its HTTP/1.1 connection until its slowest call is answered.

| option | consequence |
| --- | --- |
| One request per call | Connections grow as rate times latency: 15,000 calls/s at 20 ms is 300, and a 10 s stall is 150,000. |
| A fixed linger | Every idle call pays it. |
| A fixed number of connections | One call that waits for a frozen ledger blocks the calls queued behind it. |
| A gap of 100 µs per batch in flight (chosen) | No delay when idle. The gap settles at `sqrt(latency * 100 µs)`: 1.4 ms and 14 connections at 20 ms, 32 ms and 316 connections at 10 s. |

Watches and escalations use a second batcher, because they stay in flight for a whole block.

## Backoff

A fixed cap suits either one waiting call or 100,000, not both: half a block delays a lone wallet after a short restart,
and 500 ms makes the backlog send 200,000 retries a second. The cap therefore grows with the number of calls that are
retrying on the ledger, and a new epoch in the route wakes them all.

`OVERLOADED` delays escalation to one block and does not suppress it, or a censor would answer it forever.
