# A wiped or restored node lost its ledger while it read an old chain

**Status:** fixed

**Found by** an independent tester of the core and storage.

**How it showed.** A node restarted at once with an empty store, on a chain of 121,000 blocks behind a round trip of 80 ms. With 500 ms blocks it reached the tip at block +96,
and its ledger passed to another operator at +42. No payment is lost, and [the stake returns](chain-replay-forfeits-stake.md).

The node read one page of 256 blocks or 1 MiB per round trip. By calculation, with 10 s blocks and that round trip, the read outlasted `silence_blocks` once the store lacked
about 3 months or 3 GB of the chain.

**Cause.** A node that has lost its state learns only at the tip which epochs predate its disk. Until then it sends no heartbeat and proves no presence, so its quorums count it as absent.

**Fix.** The node starts from the chain's signed [checkpoints](../checkpoints.md). The rejected options:

- Heartbeats during the read do not suffice: members depose an operator that only sends heartbeats (`OperatorAbsenceTest`). Excusing a node that claims to be reading would let any operator keep a ledger without running it.
- Reading only the newest blocks is unsafe. A block holds only the records that it changed, and the node also needs the earlier epochs, vault events, payouts and resignations to check updates.
- Copying those records from `before-restore-*` or `store-corrupt-*` does not help a wiped node. No block commits to them as a whole, so a row that damage has removed would go unnoticed.
- Larger or pipelined pages only raise the age at which it happens.

**Test.** `ChainReplayTest.wipedOperatorKeepsItsLedgerWhileItReadsTheChain` passes, with its trigger unchanged. `operatorWithItsDiskKeepsItsLedger` is its control.
