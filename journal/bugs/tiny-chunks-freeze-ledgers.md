# Bodies of 1-byte chunks from one address froze a small node's ledgers

**Status:** fixed. **Found by** a tester's script `tiny-chunks-freeze-ledgers`: 300 connections at 15 MiB/s froze three ledgers of a 2-core node, and paused one for up to 23 s.

**Cause.** Only the handlers' time was charged to an address. One poll decoded all input of every readable socket, and below 4 cores that thread also runs the ledgers.

**Fix.** `InputThrottle` precedes TLS and the HTTP codec on every listener. It measures their time, limits it to half of the thread's in slices of 2 ms, and queues further input fairly by address.
A limit on the chunk count was rejected: it refuses valid requests, and misses chunk extensions, tiny TLS records, pipelined requests and the input of refused connections.
The script now shows no freeze, no change of leader, and a longest pause of 0.5 s (one run).

**Cost.** Reads take at most 16 KiB, and input can wait a few milliseconds under load. An address beyond its share of 32 MiB of undecoded input loses connections without a 429. Throughput was not measured.

**Test.** `HttpFairnessTest.requestOvertakesTheUndecodedInputOfAnotherAddress`, which failed without the throttle, and `throttledChunksOfHalfClosedConnectionsAreAnswered`.
