# Format 5: one gate for all changed rules

**Problem.** Fixes of declarations, repairs and holds change what an update or a block does, and stored ones must replay to their hashes.

**Choice.** One number gates them all: `upgradeFormat` 5 in a ledger, and `Block.version` 5 on the chain. Stores and the peer protocol have version 5 too, so release 0.4.0 refuses them instead of taking them for damaged.
`EarlierFormatsTest` pins the hashes of format 4, and `MigrationIT` opens a network that 0.4.0 wrote. That test found a new row whose key format 1 had used, so a node set an intact store aside.

**A leader that keeps the old rules.**

| option | verdict |
| --- | --- |
| An update of format 4 at a block of format 5 is invalid | Rejected. Nodes of 0.4.0 can decode such a block, so a chain that is upgraded first would make their committed updates invalid. |
| **Members do not vote for it** | Chosen. It still executes if it is committed, or selected for a base. `HostilePeerTest.membersDoNotExecuteAProposalThatPostponesTheUpgrade` |

## Speed

`benchmarks/measure one-ledger` on 24 cores of a machine that also ran tests, alternating 22cc4dc4 with 6b2b6afa. All runs passed the promise check. The newer lab's wallets have a recovery key.

| | 22cc4dc4 | 6b2b6afa |
| --- | --- | --- |
| Transfers/s | 110,166; 98,010; 72,138 | 103,493; 106,925; 99,760 |
| Server µs per transfer | 140; 144; 150 | 149; 146; 147 |
| p99 at 15,000/s, ms | 38; 30; 147 | 39; 67; 98 |

So no cost shows there. On a virtual machine whose host withheld 360 to 710 CPU seconds per run, a53449ec lost all three pairs: 15,680, 27,670 and 14,729 against 46,891, 52,837 and 26,874.
Its runs also lost more time to the host, which [explains such ratios](bugs/descheduled-frame-starves-peers.md); that entry also fixes one guard that amplified the loss.
