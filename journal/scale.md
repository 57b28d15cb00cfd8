# Long and large runs in the simulator

The question was whether cost stays flat with history (259,200 blocks) and with size (1,000 operators).
docs/performance.md has the figures. Each is one run.

## Making the runs fit

| change | effect |
| --- | --- |
| One `TreeMap` per simulated disk | 12 ms per block with 9 ledgers, 45% of it in the map: 52 minutes for a month |
| Append-only partitions per table and ledger (`SortedRows`), and 8 ledgers | 5.5 ms per block |
| Replicas share the arrays of equal rows (`RowPool`) | Not measured alone; without it the disks were estimated at 33 GB |
| The checker remembers 4,096 heights per signer | The first month run was stopped at 36,000 blocks: 0.8 of its 2.2 GB were the checker's signatures |

## History

Events per block stayed at 1,549 or 1,550 all month, and CPU time showed no trend.

The chain's snapshot grew by 23 bytes per draw from the pool, because it kept every vault event. Only blocks are ever
read for them. The month ran with those events dropped from the state, and the snapshot stayed at 17,016 bytes. Epochs
and the hashes of paid withdrawals must stay: old receipts need the first, and replay protection the second.

The month run reported 22 MB of heap per node, against 0.5 MB after 1,500 blocks. The measure is what a crash frees. The
convicted node has no replicas and never syncs, so its simulated disk kept three undo records per block (108,565 in a
histogram at 36,000 blocks), which accounts for about that much. That histogram showed no class of the node growing.
The command now measures only nodes with replicas; the full month was not repeated.

## Size

The rate per operator is constant, so the number of channels grows faster than the traffic. Deliveries were already
almost one per cross-ledger transfer at 100 operators (0.77, against 0.81 at 1,000), so they cannot grow much. Notices
can, up to five per cross-ledger transfer. They were left alone: they are small, and they detect a withheld delivery.

Bare acknowledgements need 12 blocks to reach a steady state, which is 6 million transfers at 1,000 operators. That
would take hours, so they are missing from the counts. The same holds for the channel heads that each block repeats.

## Liquidity

Merging 200 transfers keeps the value flow. The amount is the sum of 200 draws; 200 times one draw would often exceed
a wallet's balance.

The first run refunded 3.4% of all transfers. [reserves-and-netting.md](reserves-and-netting.md) has the cause.

The run keeps every update in memory. With an 8 GiB heap it stalled in the collector at block 45; 14 GiB is enough.

## Censorship timer under full updates

Twelve ledgers sent 115,200 transfers with the longest memo to an operator whose disk wrote 25 MB per block. Its members
timed the deliveries at the back of its queue and deposed it as unresponsive. Overload by requests alone did not do that,
because the operator queues two full updates at most.

Pausing the timer during full updates was rejected, since any operator can fill its updates for free and censor for ever.
The fix has three parts: the timeout is 2 blocks while updates are at least half full; a delivery's timer restarts when
an update is filled by sources that have not yet had a turn during its wait; and the operator keeps at most two such
updates in flight. The scenario passes with all three; they were not measured separately.
