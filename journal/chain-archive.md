# The chain's old records live on disk

## Problem

The chain kept every applied order, paid withdrawal and ended epoch in its heap, and wrote all of them into each hundredth block's snapshot. At 11 million orders the snapshot
passed 1 GiB and never finished: the encoder's doubling overflowed, so each write copied the buffer. Fixing that alone moves the limit to 2 GiB.
None of these records [can be deleted](bugs/j42-unbounded-growth.md).

## Options

| Option | Result |
| --- | --- |
| Write each record to the store when it applies | A start replays the blocks after the snapshot, and would find their orders applied already. A block that the journal refuses would leave its rows. Each row would need a height, and each read a filter. |
| Move the records with each snapshot, in the same atomic write | The archive always equals the snapshot's past. The heap holds at most 100 blocks of records. |

We chose the second. The snapshot names the archive's height, so a restore without the matching archive fails; it never answers that an old order is unknown.
The first snapshot after an upgrade moves everything in one write, which needs about as much memory again as those records had.

`ChainPropertyTest` runs random and repeated transactions on a chain that archives and restarts after every block, and on one that never archives. They answer and sign the same.

Accounts stayed in memory at first, one per key that ever held a balance, so payments to new keys grew the heap as before, and each block summed them all. They now move with the other records, and a running total replaces the sum.
[storage.md](../docs/storage.md#measurements) has the memory over 20 million orders.
