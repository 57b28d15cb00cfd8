# Storing results and indexing history

## Problem

Every replica wrote two RocksDB rows with random keys per result, one of them a second copy of the entry. An update's
results were one value, so proving a single result of an update that had left memory decoded and hashed up to 8,000
results. That is the normal case for a call for a credit that arrives late, so a node that fell behind got slower.

## Results

Results are stored in aligned blocks of 32. Each block carries the path from its subtree to the results root, so a proof
costs one read and 63 hashes in an update of any size.

That was not enough by itself. In an overloaded run the late path still took 12% of all server CPU: 4.5% in the index
scan, 6.4% in reading certificates and headers, 4.8% in the block (the parts overlap with other callers). Small LRU
caches of blocks, header proofs and index runs share that work among neighboring credits.

## Wallet histories and credits

| option | verdict |
| --- | --- |
| Each entry points to its predecessor's location | No index rows, but the head's location would have to be in the signed state for newcomers, and old pages need skip pointers. Not built. |
| Sort and store a whole segment of results at once | Ten thousand rows in one event and one synced batch: a pause. Not built. |
| One open run of locations per wallet, stored oldest first | Chosen. |

A run is stored when it has 128 locations, is 100,000 results old, or is the oldest of more than 8,192. The log records
the height below which everything is stored, and a restart indexes the rest again. Runs can therefore overlap. A run's
length is part of its key, since otherwise a shorter repeat would overwrite a longer run that ends at the same number.
Credits use the same structure, keyed by source ledger.

The cost: a page of history is up to one read per entry, where it was one scan. That is unnoticeable from the page
cache. A page of 1,000 entries from a cold disk was not measured.

## Requests

Every submission needs a negative lookup over all history, so there is still one row per request. An index of our own
with sorted runs would need one read per run, or filters that grow in memory; RocksDB's filters are the better deal.

The first key was a hash of wallet and id, which spreads lookups over every filter partition of every file. The key is
now the id, then 16 bytes of the wallet's key. With time-ordered ids, which the Java SDK creates (UUID version 7) and the
load generator has always had, insertions and lookups stay in the newest partitions. Random ids are correct too, but
their lookups miss the block cache once the filters outgrow it, at about 3 million requests with the default 8 MiB (an
estimate from 10 bits per key).

## Blob files

Universal compaction rewrote bodies and results, which never change. They now have a column family with blob files.
Blob files for the whole store were rejected, because overwritten snapshots would stay in them as garbage.

Together with the new request key, compaction fell from 4.0% of server CPU to 0.5% in one pair of profiles, and to 4 to
8 µs per transfer (2%) on the idle machine. The two changes were not measured separately.
