# The promise check

## Problem

The simulator and the workload runner were written beside the system, and share its encoder, its verifier and its
authors' reading of the rules. A mistake in any of those passes both. The check therefore had to start from the public
pages, and look at the code only afterwards.

## The checker

| Choice | Options | Why |
| --- | --- | --- |
| Encoder | Hand-written per record; generated; parsed from `docs/schema.md` at run time | The last is 100 lines, and a wrong page fails every signature. It verified its first block and receipt unchanged. |
| Funding | The lab's genesis wallets; deposits from the operators' chain accounts | The genesis keys' derivation is undocumented. Deposits also exercise the vault. |
| Fault schedule | One file drawn in advance; one `host` command per round | Quorums change within a round or two, so a fixed schedule can neither hit a quorum nor stay within the fault model. A round costs 4 s of JVM start. |
| Linearizability | A general search; positions | Each answer proves its height and sequence, so a sort by time decides it. |
| A "live" ledger for P2 | Any header with that chain height; a nonce read answered within half a block | A paused quorum certifies several blocks' headers in a burst, which would count as live. |
| Voided certificates | Refuse them as a client does; record them | A client's refusal hides exactly the loss that P1 forbids. |

Wrong guesses:

- The first flood test passed on the vulnerable server, because its client retried through the refusals. It now makes
  single exchanges.
- One run reported P4: "the idle wallets of ledger 3 hold 1, expected 0". The checker listed a ledger's operators and
  then read their wallets, so a takeover in between added a wallet that it never read. That run kept no record, so this
  cause is inferred. The checker now requires one epoch across those reads, the comparison is as exact as before, and
  tests keep their record on a violation.

## Runs

Each had 12 operators and 3 s blocks, on a busy shared machine. None violated a promise. The last two ended with a clean
audit.

| Commit | Seed | Minutes | Rounds | Requests | Takeovers | Slowest recovery (blocks) | Largest RSS (MiB) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5bc2c6d | 550523835 | 25 | 58 | 67,478 | 620 | 14 | 325 |
| acc9da7 | 84558324 | 22 | 50 | 102,663 | 540 | 13 | 486 |
| 2cbee2c | 326421757 | 7 | 20 | 34,797 | 143 | 21 | 243 |

Recovery counts from the end of a round's faults until every ledger with wallets saves a read. The recovery of 21 blocks
was not analysed. Resident memory rose during the longer runs and fell at each restart. Deposed operators rejoin with new
ledgers, so the replicas per node rise too; these runs cannot separate that from a leak.

## Faults found by reading the code

None broke P1 to P5. Each let a caller without a key, or in the last case registered operators, deny service.

| Fault | Evidence | Fix |
| --- | --- | --- |
| One address filled all 32,768 call slots with watches. Half of them sufficed to refuse every payment. | Reproduced: another address got `overloaded`. | `SharedCapacity` |
| 32 unfinished bodies filled the request buffer. On the chain that refuses freezes and redemptions, so it could have cost an honest operator its stake. | Read | `SharedCapacity` |
| One certificate answered all waiting reads in one event. | Reproduced: 1,955 ms in one event with pages of 1,000 entries and a vote 1.2 s late. Afterwards no event of that flood reached 100 ms. | Slices of 1,024 entries, cheapest page first |
| Queries took turns by request, so many requests bought many turns. | Read | Turns by address |
| Netty limits header bytes, not lines, and a 4-byte line takes over 100 bytes of heap. Heads were in no budget, and a waiting call kept its head, its parsed query and its whole batch after the connection closed. | Read; sizes estimated | 64 lines; heads count against the buffer; a waiting call keeps none of them. |
| Limits were per IPv6 address. | Read | Per /64 |
| Each peer link could hold 8 MiB unsent and a partial frame, with no total. | Read | 128 MiB in all; the largest buffer is reset. |

Options for sharing a limit:

| Option | Verdict |
| --- | --- |
| A fixed cap per address | Low enough to stop a few addresses, it throttles a gateway. High enough for a gateway, two addresses fill the node. |
| Evict the largest holder | Exact fairness, but a waiting call's memory lives in the state machine until its deadline, so eviction frees nothing. |
| Admit while `held <= 3 * free` | Chosen. One client gets three quarters, and a newcomer finds room. Submissions use `held <= free`, which for a lone client is the earlier "half of the slots". |

Charging a read by its `limit` would also have bounded the burst of pages, but it throttles audits, which ask for 1,000
entries of wallets that have 10.

## Read and found correct

- **RocksDB.** A synced write covers all earlier log files. Log recycling is compatible with point-in-time recovery. That
  mode stops silently at a damaged record, which the `SYNCED` sequence turns into an error. After a failed sync the page
  cache may hold data that the disk lacks; recovery flushes what it reads to a new, synced table, so nothing rests on it.
- **Netty.** `write` never blocks, so each writer must check writability; the peer link and the call queue do. Bytes
  queued in `SslHandler` count toward it.
- **TLS.** Peers accept any certificate, and then each signs both certificates' hashes and its direction with its
  registry key, so a relay cannot reuse a hello. Before that, frames are limited to 256 bytes and none reaches the node.
- **Ed25519.** The code itself refuses small-order and non-canonical keys, and the shared vectors pin the provider's
  handling of `S` and `R`. Nothing uses batch verification, which is where libraries differ most.
- **Administration.** A separate listener without CORS, and a constant-time token comparison on each route.

## Open

- Submissions are one queue for all clients, and an invalid signature costs a verification. The per-address rate is the
  only defence, and its default suits a gateway.
- A member watches 64 escalations per ledger, first come, first served. A censor could keep those slots busy with its
  own requests. Not tested.
- The peer port evicts the oldest of 512 unauthenticated connections, so a fast flood can delay new links. Established
  links are unaffected.
