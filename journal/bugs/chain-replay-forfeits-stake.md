# A node forfeited its stake while it read an old chain

**Status:** fixed

**Found by** an independent tester of the core and storage.

**How it showed.** A node restarted at once with an empty or restored store, and needed over 100 blocks to read the chain (12,000 blocks at a round trip of 1.2 s).
Its stake was seized at block +39 and forfeited at +69. A new operator lost its stake without any fault: `operator join` succeeded while its node had read under half of the chain.

**Cause.** A node acts only on the blocks that it has read. The [redemption during a start](conversion-forfeits-stake.md) ended before that read began,
and `join` checked only that the node's process ran.

**Fix.** `StartupRedeemer` polls until the node first holds the chain's newest block. That includes the restart after `store_corrupt`.
`join` registers and posts nothing until the node has reached the height that the chain had when the command began to wait.

**Tests.** `StartupRedeemerTest.startedNodeRedeemsASeizedStakeBeforeItHasReadTheChain` and `JoinBehindChainIT` both failed before the fix.

**Cost.** One more request to the chain per block during the read. `join` waits for the node, and fails after `--timeout` with both heights.
An existing operator [still lost its ledger](chain-replay-loses-ledger.md), until checkpoints shortened the read.
