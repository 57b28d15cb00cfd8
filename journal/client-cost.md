# What clients cost

## Exchanges

On 40 machines at 5,000/s, the busiest one-core leader served about 900 calls a second, nearly each in its own HTTP exchange: two packets and a wake-up.
A call for a credit arrives at least half a round trip before that credit can commit, so it and reads now wait up to a sixth of the node's latency for a
submission to travel with. Submissions are spaced by a fortieth of it. An idle node still gets a call at once. This was not timed by itself.

One duplex stream per client and node would also merge the answers of an update into one packet. It was not built: HTTP is about 4% of a one-core
node's process, and with 400 nodes a client sends most of them only a few calls a second, which nothing can merge.

## The generator's JVM

`efficiency.json` on three 8-core virtual machines, one run each, with the generator on the same cores.

| generator | saturated, transfers/s | its lag at p99, ms | its cores in the first 10 s |
| --- | --- | --- | --- |
| ZGC | 10,475; 6,520; 9,778 | 987 to 2,163 | 2.1 to 2.8 |
| Parallel collector, touched heap, huge pages, the nodes' AOT cache | 14,212; 10,293; 13,366 | 52 to 58 | 1.9 to 2.2 |
| The same with little inlining | 14,757; 9,454; 15,038 | 46 to 71 | 1.4 |

These machines fault pages in slowly, which we take to be ZGC's loss; we did not count the faults. **This gain is the benchmark's, not the servers'.**
Load shards on their own machines keep ZGC, because their pauses would count as latency.
