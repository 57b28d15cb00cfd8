# Opening a chain of format 1

The chain restores a snapshot and executes the up to 99 blocks after it. Those blocks ran under rules that no longer exist.

| Option | Judgment |
| --- | --- |
| Keep the old executor for old blocks | About 1,000 lines that only an upgrade runs |
| Require a clean stop at a snapshot | The released chain cannot be told to write one |
| Derive the state from the blocks' records | Chosen: a block is signed and lists what it changed |

Accounts, paid withdrawals and reports follow from the transactions and stake events. Unbonding had no event, so it is the stake that is missing elsewhere. The conservation check runs after every imported block. The first block of format 2 has no transactions, publishes the parameters and every ledger, and thereby marks the boundary.

The released build wrote 60 random chains of 61 blocks, with a snapshot at every tenth. The import reproduced every snapshot, from the previous one and from genesis, apart from the deadlines and beneficiaries of held stakes, which are never earlier and are all members. Three of those chains are `Format1MigrationTest`'s fixtures.
