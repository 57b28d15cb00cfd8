# A rebooted chain waits for a node that has moved

**Status:** open.

## How it showed

It was a tester's lead from the code, and a developer repeated it on real processes. The chain stopped and lost its tip marker, as in a reboot, and one node restarted on another API port.
All nodes ran, but the chain signed nothing, and `operator address` exited with 1 because the chain was waiting for that node.

## Cause

The [recovery](bug-j10-chain-rollback.md) asks every participant at the URL in the blocks, and only a block can change that URL.

## Why it is open

A timeout would let the chain sign a second block at a height that only the missing node holds. A node's own polls carry no signature, so they cannot stand in for its answer.
A fix needs a new signed message from the node to the chain, with a nonce of this start. It was not attempted: time ran out for a change to the protocol that prevents forks.

The manual step works. Check that `chain_height` in the moved node's `/health` does not exceed the chain's, and create `skip-unreachable-nodes`. In the run above, `operator address` then succeeded.

## Test

`ChainRecoveryTest.recoveryEndsAlthoughANodeHasMoved` is expected to fail.
