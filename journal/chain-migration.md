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

## Upgrades under load

An upgrade from `0d0bfe35` at 2,000 transfers/s on starved cores had left 58,826 transfers unresolved. An independent tester repeated it with real builds,
8 operators and 800 wallets. The old Java SDK paid for 60 s; after 30 s every server was stopped, and 0.4.0 was started on its data.
The client of 0.1.0 ended at the stop, as its upgrade steps require. Each row is one run, on a machine that other work shared.

| From | Transfers/s | Signal | Quorum size | Cores | Transfers | `unknown` at the client |
| --- | --- | --- | --- | --- | --- | --- |
| `0d0bfe35` | 500 | TERM | 5 | 4 to 16 | 30,000 | 0 |
| `0d0bfe35` | 1,000 | TERM | 7 | 4 to 16 | 60,000 | 0 |
| `0d0bfe35` | 2,000 | KILL | 5 | 4 to 16 | 120,000 | 0 |
| `0d0bfe35` | 2,000 | KILL | 5 | 2 | 120,000 | 50,894 |
| 0.4.0, a restart as the control | 2,000 | KILL | 5 | 2 | 120,000 | 23,697 |
| `3baa6b2` | 200 | KILL | 5 | 4 to 16 | 12,000 | 0 |
| `0acc51e` | 200 | KILL | 5 | 4 to 16 | 6,067 | 81, open at the stop |

In every run, a repeat of each `unknown` id ended it, the histories held exactly the entries that each outcome requires, the balances matched them,
a fifth of the receipts were kept and all verified, and the audit passed with a replay.

So starvation suffices for the unresolved transfers, without an upgrade. On two cores, which the client shared, the backlog of the outage overloaded
the cold servers, and all 8 ledgers froze in both runs. They resumed by themselves, but over 60 s after the stop, which is the SDK's timeout.
Whether the upgrade explains the difference between those two runs was not measured. The data of the original run was not available.
