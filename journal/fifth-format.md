# Format 5: one gate for all changed rules

**Problem.** Fixes of declarations, repairs and holds change what an update or a block does, and stored ones must replay to their hashes.

**Choice.** One number gates them all: `upgradeFormat` 5 in a ledger, and `Block.version` 5 on the chain. Stores and the peer protocol have version 5 too, so release 0.4.0 refuses them instead of taking them for damaged.
`EarlierFormatsTest` pins the hashes of format 4, and `MigrationIT` opens a network that 0.4.0 wrote. That test found a new row whose key format 1 had used, so a node set an intact store aside.

**A leader that keeps the old rules.**

| option | verdict |
| --- | --- |
| An update of format 4 at a block of format 5 is invalid | Rejected. Nodes of 0.4.0 can decode such a block, so a chain that is upgraded first would make their committed updates invalid. |
| **Members do not vote for it** | Chosen. It still executes if it is committed, or selected for a base. `HostilePeerTest.membersDoNotExecuteAProposalThatPostponesTheUpgrade` |
