# Roofline

What the hardware allows for each benchmark, from unit costs. The measured figures that go with it are in
[docs/performance.md](../docs/performance.md), and the experiments in [commit-speed.md](commit-speed.md).

## Unit costs

| operation | cost |
| --- | --- |
| Ed25519 check, Corretto | 30 µs in a bare loop, 36 to 38 µs with key import and our message prefix |
| Ed25519 signature | 8 µs |
| one packet sent and one received, loopback with TLS | 17 to 45 µs |
| the same between one-core virtual machines, tunnel included | 117 to 146 µs; about 5,400 a second saturate the core |
| one sync | 0.2 ms and 75 µs of CPU alone; 20 ms and 270 µs of CPU when 400 writers share a disk, which then does 20,000 a second |
| executing one debit or credit | 5 µs in a batch of 100, 15 µs alone |

## The peak workload

400 ledgers share 20,000 transfers and 10,000 reads a second. The average ledger gets 50 requests, 45 credits and 25
reads a second; the median one half of that, and the largest 1,650, 1,500 and 820. The busiest recipient alone gets 1,320
credits a second. So nearly every update is tiny, and its fixed cost decides.

| per update, 5 members | packets | signature checks | syncs |
| --- | --- | --- | --- |
| locked path, every certificate passed on | 35 | 38 | 11 |
| unanimous path | 30 | 8 | 6 |
| unanimous path, 3 designated co-signers | 20 | 8 | 6 |
| unanimous path in one round (built last) | 10 | 10 | 6 |

| per cross-ledger transfer | signature checks |
| --- | --- |
| every replica checks everything | 6 + 18 = 24 |
| operator and a majority of members check each signature | 4 + 12 = 16 |
| with MACs in place of the source's certificate | 4 + 3 = 7 |

**Latency.** A transfer crosses the network nine times: to the source, proposal, prevote, co-signature, delivery,
proposal, prevote, co-signature, answer. At a 40 ms round trip that is 180 ms, plus four syncs in sequence and two waits
for a batch. Co-signatures sent straight to the destination would make it eight, 160 ms, at three times the delivery
packets. The one-round certificate, found later, makes it seven: 140 ms.

**One core per node.** At 50 updates a second per ledger a node sends 1,000 commit packets a second, about 200 for
wallets and channels, and TCP acknowledges perhaps half of them separately: a quarter of the core. Signatures take 5% and
syncs 3%. A member of the largest ledger adds 1,650 × (0.6 + 0.3 × 1.8) checks, 7%, and as much for execution.

**One machine.** 32 cores give each of 20,000 transfers a second 1,600 µs, clients and compilers included. Sixteen
checks are 580 µs, less where one certificate covers several transfers. Twelve executions with storage are about 250 µs,
and the packets of wallets and channels about 200 µs. That leaves about 500 µs for updates at roughly 2.6 ms each: two
updates per ten transfers, or 10 a second per ledger. The disk allows 8.

## The efficiency workload

With 3 members and thousands of entries a second per ledger, only per-entry work counts. Four checks of the wallet's
signature are 145 µs, and three are 110 µs. Eight executions are at least 40 µs. So 150 µs is the floor with shared
checks, before storage, transport and the API; 16 cores at 70,000 transfers a second allow 229 µs, load generator included.
