# A replay window without pauses

## Problem

At 100,000 requests a second, a ledger's window holds 64 million fingerprints, and a million expire with each block.
`KeyIndex` removed them one by one in the block's first update. Its slots held seven bits of the hash, so a shard that
doubled read each of its million rows at random. After its first removal, a shard scanned 32 slots for every absent key.

## Options

Only the last was built. The other figures are arithmetic.

| option | verdict |
| --- | --- |
| Remove a few expired keys with each update | Ends one pause, but keeps two cache misses per removal, the long scans and the pauses of growth. |
| One table per generation, dropped whole | No removal and no rehashing, but a lookup misses the cache once per table: 5 at a steady rate, 20 or more while the window fills. |
| Slots of a one-byte tag and a sequence number | 1.45 GB in place of 1.9. Growth reads every row again, two to four misses per insertion. |
| **Slots of 30 hash bits and a sequence number, in order of hash** | Chosen. |

Rows expire in the order of their insertion, so a slot is live exactly if its sequence number is in the window's range.
Expiry moves the start of that range. A shard drops its dead slots when it reaches its load limit, in one sequential pass
that reads no row. There are 1,024 shards, and their limits differ.

A sequence number wraps around after 12 hours at this rate, so a dead slot can look live again. That is harmless: a
lookup compares the whole fingerprint of the live row that the slot names.

An unverified snapshot can hold any fingerprints without any search for collisions. So a shard takes at most four equal
hashes and 512 probes, and other keys go to a tree, as before. Its buckets must now be in ascending order of expiry, which
is how every release wrote them.

## Measurements

`ReplayWindowBenchmark 1000000`: a lookup, an insertion and the digest's link per request, in updates of 1,000. Thread CPU
time, serial collector, one run each on a shared and busy AMD EPYC virtual machine.

| blocks | µs per request, before; after | slowest update in ms, before; after | heap in MB, before; after |
| --- | --- | --- | --- |
| 1 to 32 | 0.80; 0.45 | 100; 48 | 911; 961 |
| 33 to 64 | 0.85; 0.49 | 307; 1.6 | 1,818; 1,887 |
| 65 to 96, with expiry | 0.92; 0.56 | 281; 13 | 1,815; 1,988 |

The 48 and 13 ms were not traced. A shard's rebuild takes under 1 ms, so page faults of the growing heap are the likely cause.

**Memory did not fall.** Half of it is the fingerprints themselves. Halving the total needs a shorter retention or shorter
fingerprints, which are both rules of the format.

## Snapshots

Those 64 million fingerprints are 992 chunks. One takes 1.3 ms to encode, and the slowest took 46 ms, likewise untraced.
A chunk is written every 40 ms, so a snapshot takes 40 s and 3% of the core thread, and does not pause the ledger.
The store was not part of this benchmark.

But the next snapshot is due after 4 million results, which is also 40 s. Such a ledger therefore writes snapshots
continuously, 25 MB a second. Only the newest bucket ever changes, so storing each bucket's chunks once would cut that to
1.6 MB. That needs manifests that share chunks, and is not built. Nor was a restart with a full window timed.
