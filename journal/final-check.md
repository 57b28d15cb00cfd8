# The speed of the lab's final check

## Problem

A run on 400 machines lost its verdict because the check had not ended after three minutes
([commit-speed.md](commit-speed.md)). Every load shard reads the whole history of every wallet that it touched. With Zipf
recipients nearly every credit is on a wallet that all shards touched, so each is served once per shard.

## Method

One ledger of about the size of the peak's largest: 8 operators, 200,000 wallets, `ledger_size_zipf` 3,
`cross_ledger_fraction` 0.1, 40 ms, 313,000 transfers and 6 shards, which read 300,000 wallets and 2.06 million entries.
Servers had C1 only. All processes shared 8 cores of a busy machine. Every run passed.

| # | version | check, s | CPU of ledger 0's operator, s | of all servers, s |
| --- | --- | --- | --- | --- |
| 1 | 1,024 linearizable reads outstanding, in random order | 55.7, 66.1, 66.1 | 52, 62, 61 | 112, 131, 129 |
| 2 | Bursts per ledger, and concurrent pages of a long history | 60.8 | 52 | 73 |
| 3 | Row 2, with other shards' wallets from the members and then a linearizable read, in the same bursts | 194.8 | 39 | 111 |
| 4 | The same, with the members' pages in bursts of their own | 39.9 | 31 | 75 |
| 5 | **Row 2, with all pages from all six replicas, and one linearizable read per ledger** | 15.4, 20.2, 18.0 | 10, 11, 11 | 60, 68, 66 |

Rows 1 and 5 alternated. On 400 machines row 5 took 85 s for 7.7 million transfers, in which each of 8 shards
read 470,000 wallets and 8.3 million entries.

## What was learned

**The limit was one core thread.** The first guess was the number of outstanding reads. Row 2 removed a third of the
servers' work, because reads share updates, and gained no time: the operator was busy throughout. In a profile of an
operator, 42% went to reading a block of 32 results for each entry, and 17% to the index scan of each wallet.

**Members answer late.** A member answers a cached read when its head is certified, and it gets a certificate only every
12 updates or once a tick. Row 3's controller probably took that second for load and shrank its bursts. Bursts to
replicas are now six times as large as those to an operator, with a latency target above a tick.

**Freshness needs one nonce per ledger.** The probe is a linearizable read after the shard's drain. A saved header at or
after the probe's therefore includes everything that the shard verified, whichever replica shows it. The SDK already
accepted members' answers, so the old check did not require the operator to serve a page either. A history that ends
under an older header, or that no replica serves, is finished through the SDK, which alone can declare a ledger unavailable.

**Fee histories.** After any conviction, each shard read every operator's wallet history twice, and it has an entry per
update that earned a fee. Now only the cheaters' wallets and their counterparties are read, once. A transfer counts only
if a cheater sent it, so no other history could excuse a difference. This was not timed.

## On 487 machines: 316 s
Each of 11 shards read 8.8 million entries. The last 150 s went to ledger 5 alone, whose six replicas served 200,000 entries a second with their core threads 52 to 79% busy, and their other cores idle.
The first guess was that the limit of 4,096 entries in background reads sent the rest to the core thread. A profile showed that a ledger without traffic never used the background: its head is certified, so each page was built within the call.

Four nodes and four shards on 12 cores, 3.8 million entries:

| version | check, s | core threads' CPU, s | background threads' |
| --- | --- | --- | --- |
| Before | 23.9, 29.5 | 66, 81 | 20, 32 |
| Long pages may wait behind 32,768 entries; three bursts per ledger, each read to the replica with the fewest open | 20.6 | 56 | 21 |
| **The same, and a page of over 32 entries leaves the core thread on an idle ledger too** | 14.0, 14.4, 22.9 | 35, 33, 55 | 43, 41, 72 |

The last figures of the first and the third row are one pair on a busier host. The same entries are read and checked. The choice of replica is for machines of unequal speed, which this test lacks.
With 700 operators, 12 shards then read 8.5 million entries each in at most 144 s. That run had no failed links either, so the gain is not all from these changes.

## Not built

| option | why not |
| --- | --- |
| One shard reads each wallet, and `merge` compares digests | That shard would have to know when the others have drained, and a mismatch would not name the transfer. |
| A cache of results in the node | It helps only while the shards stay within its size of each other, and it would lengthen a small node's pauses. |
| Decoding one result of a block | Decoding was 9% of the profile. |
