# Client batching and retries

The choices in the first two sections are reasoned, and were not benchmarked against their alternatives.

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

## The cap on the gap

The gap also grew with the square of the batches in flight to all nodes, so a client of 400 nodes delayed its busiest ledgers most. It is now capped at 3 ms
until connections run short. With a mock transport of 400 nodes, 100 ms latency and 8,000 Zipf-distributed calls a second, three alternating runs each:

| | mean wait | p99 wait | exchanges a second | peak in flight |
| --- | --- | --- | --- | --- |
| Without the cap | 2.4 ms | 11.0 to 11.1 ms | 5,700 | 1,019 to 1,061 |
| With it | 0.5 ms | 3.0 to 3.1 ms | 6,900 | 1,167 to 1,586 |

## CPU per transfer

At 1,000 transfers a second with a read each, on 8 operators and a busy shared machine, a client with the default transport used about 2 ms per
transfer. More than half of its samples were inside the JDK's HTTP client, because nearly every call is an exchange of its own at that rate.

| change | result |
| --- | --- |
| One thread verifies a certificate that arrives on several at once (kept) | Signature checks fell from 17, 23 and 24% of the samples to 12, 10 and 13%. The change in total CPU was within the noise. |
| A fixed pool as the HTTP client's executor | 18 to 49% less CPU in four noisy pairs. Rejected: that client resolves names on its executor, so one operator's slow DNS could stop all payments. |
| No executor | 34% less CPU in one run, but one thread then verifies everything, and the median latency rose from 24 to 120 ms. |

The rest needs fewer exchanges: one duplex stream per node, which neither side has.
