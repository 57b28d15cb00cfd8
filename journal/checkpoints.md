# A node starts from checkpoints

## Problem

A wiped node read every block, and [lost its ledger](bugs/chain-replay-loses-ledger.md) meanwhile. A month of full blocks is 13 million transactions.
A node needs far less: the newest operators and ledgers, every epoch, and for each of its own ledgers the vault events and payouts after its state's chain height.

## Options

| Option | Result |
| --- | --- |
| The chain's snapshot | It lacks the witness sets and lost members of ended epochs, and holds accounts and orders that no node needs. |
| A full copy of the node's records each hour | The chain's hourly work grows with the epochs: 1,000 ledgers that renew daily add about 250 MB a year (calculated). The node must stage all pages and switch at once. |
| The same, with every vault event | No read could fail, but a month of deposits is 1.3 GB (calculated). |
| **Consecutive summaries of block ranges, and each ledger's events on demand** | Chosen. |

A checkpoint holds the newest version of each record that its range changed, so it is a fold over blocks, and the chain's state machine does not know about it. Only the newest one is rewritten;
it is closed at 2,048 epochs. Each is a valid state, so a node applies them one by one, survives a crash between any two, and skips those below its own height.
A later change to an ended epoch, as after a declared base, is simply in a later checkpoint. The design had one checkpoint with all epochs; here the sequence has them, and a node refuses one that would leave a gap.

## What a node lacks

It records the skipped ranges, and per ledger the parts that it has fetched since. One floor height would not do: a long-absent node holds the blocks below the gap, and needs them to replay its own log at each start, also while the chain is down.

| Read | Without a guard | Guard |
| --- | --- | --- |
| Vault events | "None" makes a leader omit a deposit, and a member convict an honest leader | The read throws. Leader and member wait for the extracts. |
| Block hashes | After a fork, a member would judge an update by another branch's events | The same |
| Payouts | Every old withdrawal looks unpaid, and hides the one that is | The same, from the entry's chain height |
| Declared bases | Every node reads them, of every ledger, to tell which freezes lost commits | They are in the checkpoint |

We first meant to treat old payouts like those of format 1, which are resubmitted in turns. That reads the whole log into memory whenever a withdrawal was pending at the checkpoint.

A checkpoint cannot show that the node's tip is on the chain's branch. A node therefore asks for one only after the chain itself has extended that tip, so a fork still stops it.
The chain may fork after that, and its extracts then describe the other branch. They first replaced the node's block hashes and left its own branch's vault events,
so the node would have executed the other branch's updates with the wrong deposits. It now refuses a page that contradicts a hash that it holds.

## Costs

- Only the chain serves extracts. A replica that needs some while the chain is down waits; it voted on nothing that needs them. Peers could relay signed pages, which was not built.
- `operator salvage` needs the chain if it executes updates from the skipped heights.
- A node keeps no skipped block, so it cannot supply those to a chain that has lost its journal.
- A join grows with the number of epochs, about 1 MiB per 2,048 changed ones, and not with the blocks.

## What went wrong

- The leader's guard was first in the proposal itself. Every event then scheduled that proposal again, a million times in one block. 300 random seeds missed it; a scenario in which every node skips a deposit did not.
- Two readers of vault events appeared while this was built: declared bases, and the first update of an epoch, which reads up to the epoch's registration. Reads that throw make such a caller fail in the simulator, and `CheckpointTest` fails when a block gains a field.
- The simulator's salvage read the whole chain, so the node could not replay the imported updates. It now uses the node's view, as the command does.
- A node's live heap seemed to grow from 12 to 60 MiB over 400,000 blocks. A histogram showed filler objects, which the serial collector leaves in dead space. Without them four samples had 14.5, 13.3, 10.8 and 9.8 MiB.
- The chain's heap did grow with [accounts](chain-archive.md), and a start after a restore read every block for its parameters. The index now has those.

## Results

[The measurements](../docs/checkpoints.md#measurements). A first ageing run, stopped at 17 million orders, had the same flat memory. Ageing slowed from 52 s to between 95 and 225 s per million orders, on cores that tests shared, so that shows no trend by itself.
A replacement spends its minute on re-executing a day of orders, at any age. The restore before it copies the store, 4.3 GB here, and no design can avoid that transfer, because an old order's id must still apply only once; it can only precede the outage.

| Planted defect | Found by |
| --- | --- |
| A member executes without the extracts | `Liveness`, seed 16 |
| A leader proposes without them | `NoCrash`, seed 16 |
| Extracts omit the vault events | `CommittedUpdatesAreValid`, seed 16 |
| Checkpoints omit ended epochs | `NoCrash`, seed 140 |
| A restart forgets the skipped heights | None of 250 seeds, so it is no mutant of the tool. `CheckpointTest` fails. |

**Review of the changed fault tests,** by a model that read them and wrote none. `ChainReplayTest` keeps its trigger and assertion, the simulator's salvage now reads only what the node has, and `MigrationIT` only gains a step. None is weaker.
Checkpoints change the timing of catch-up in the pinned seeds of `RandomSeedsTest` too, and nobody has checked that those seeds still reach their original bugs.
