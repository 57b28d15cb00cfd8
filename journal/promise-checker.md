# The promise checker

## Problem

A run at peak makes about 3 million transfers from several load machines. Its record must be checked against P1 to P5
and every wallet's final history, in about a minute, and only about 100 KB per machine can be collected afterwards.

## Decision

Each load shard checks its own transfers completely. It fetches the whole history of every wallet that it touched,
replays it, and matches each entry to a row of its record by id; the id holds the run, the shard and the row. Entries
of other shards get only the hash-chain and balance checks. The merge step then checks one sum per ledger: the
customers' balances changed by exactly what all shards saw.

The record is 13 longs per transfer and 7 per read, in chunked arrays. Proofs are verified by the SDK and dropped; the
record keeps each acknowledged entry's sequence and 64 bits of its hash. The checker recomputes hash chains and
balances itself, but relies on the SDK for signatures and Merkle paths.

## Options

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who checks a wallet? | Every shard that touched it. A hot receiver's history is fetched once per shard. | One owner per wallet: it would need the other shards' records, or multiset hashes that say that something is wrong but not what. Not built. |
| How is linearizability checked? | A history is a log with sequence numbers, so no search is needed. Each operation records the highest sequence verified before it was sent, and must land at or after it. | A general search over interleavings: exponential, and the sequence numbers already give the order. |
| When is P2's deadline broken? | When both ledgers saved entries at four consecutive chain heights while the transfer was open. This uses the histories alone. | Wall-clock time minus the fault schedule: it needs a model of which faults stop which ledgers, and that model would excuse the bugs it should find. |
| Which transfers must succeed? | Those covered by a lower bound: verified credits minus all signed debits. One shard owns each sender, so the bound is sound, and rejecting such a transfer is a violation. | Reading the balance before paying: it doubles the load and closes the loop. |
| What is an overdraft? | More than all balances together. | The known balance plus one: a concurrent credit makes it legal. The exact boundary is exercised by double spends. |
| What happens under overload? | Past a limit of operations in flight, an arrival is recorded as not sent and infinitely slow. | Queueing without limit exhausts memory. Slowing the arrivals hides the overload. |
| How do hosts agree on fault targets? | Selectors are a function of the blocks older than the fault, so each host computes them. | A coordinator would be remote execution. |

## What failed

**Waiting for channels to settle.** The first conservation check compared a ledger's total balances with the
transfers. Fees sit in `pending_outbound` until the destination acknowledges, so the check waited up to three blocks for
that to reach zero and otherwise fell back on an inequality. With 10 s blocks, checking 69,000 wallets and 348,000
entries took 34.6 s, which includes a wait of up to 30 s. Reading the operators' wallets and subtracting them makes the
sum exact at any moment. With 2 s blocks, 16,000 wallets and 34,000 entries now take 1.8 s.

**The generator starved.** Servers were started with `setsid`. Linux's autogroup scheduler shares CPU time between
sessions, so on a saturated machine the generator's whole session got the share of one node. It ran 9 s behind at 500
transfers/s, and latencies of 40 s looked like the network's fault. The generator's own lag in the report exposed it. A
local run now keeps the servers in its session.

## What it found

- Inverting bytes of the store's marker file changed its version field. The node took that for another release's store
  and refused to start, instead of recovering with amnesia. The field now has a check value.

## That it can fail

`RecordCheckerTest` alters final histories and rebuilds their hash chains and balances, as a consistently lying quorum
would: a lost credit, a lost debit, a double credit, a reordered history, a minted unit in three forms, a double spend,
a stale read, a false answer and a late credit. `ChainCheckerTest` does the same for vaults, supply and stake.

## Limits

- Real-time order between shards is not checked, because their clocks differ.
- A forged entry that carries another shard's id, in a wallet that this other shard never touched, shows only in the
  ledger sums, and not at all if a second forgery on that ledger cancels it. `tarnwell audit` replays every signature.
- P2's deadline is not judged for a ledger too idle to save an entry at every chain height.

## What "live" means for P2

The lab first counted a ledger as live at every chain height that one of its entries showed. A run of
`lottery-stall.json` on a starved machine, with syncs of up to 1.4 s against 2 s blocks, then reported about a thousand late
credits. The logs showed a majority accusing the ledgers in those reports of a stall: a header carries the height at which
it was proposed, and those were saved blocks later, in a burst. `LiveBlocks` now requires an operation that began and was
verified within the block. That run's record was not kept, so the new rule could not be applied to it. Three more
runs on a busy machine, none as starved, passed.
