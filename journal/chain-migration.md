# Opening a chain of format 1

The chain restores a snapshot and executes the up to 99 blocks after it. Those blocks ran under rules that no longer exist.

| Option | Judgment |
| --- | --- |
| Keep the old executor for old blocks | About 1,000 lines that only an upgrade runs |
| Require a clean stop at a snapshot | The released chain cannot be told to write one |
| Derive the state from the blocks' records | Chosen: a block is signed and lists what it changed |

Accounts, paid withdrawals and reports follow from the transactions and stake events. Unbonding had no event, so it is the stake that is missing elsewhere. The conservation check runs after every imported block. The first block of format 2 has no transactions, publishes the parameters and every ledger, and thereby marks the boundary.

The released build wrote 60 random chains of 61 blocks, with a snapshot at every tenth. The import reproduced every snapshot, from the previous one and from genesis, apart from the deadlines and beneficiaries of held stakes, which are never earlier and are all members. Three of those chains are `Format1MigrationTest`'s fixtures.

## Format 2

Format 3 changes four rules: slot fees, the redraw after a second convicting epoch, the backing of seats after a returned stake, and the challenge of newcomers. Importing would need a second derivation of state that blocks do not list, so four tests of `ChainState.isFormatTwo` keep the old rules for replay instead. Each block now carries its version.

Release 0.2 wrote 60 random chains of 61 blocks, and one scripted with floods, renewals, a redemption, a freeze and two verdicts. All replay from genesis and from each of their snapshots. The scripted one and one random one are `Format2MigrationTest`'s fixtures.

## The clock at a start

One start with a clock 400 days ahead dated every later block, and slewing back takes 11 years. The chain alone cannot tell that from a long outage. A manual confirmation of every step over an hour would stop each restart of a development cluster, and teach operators to confirm blindly. The chain already asks the nodes for their heights at a start, so they now also report their clocks, and a majority confirms the step. A network whose hosts all have the same wrong clock is not protected.
