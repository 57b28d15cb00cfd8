# A rebooted chain waits for a node that has moved

**Status:** fixed.

## How it showed

It was a tester's lead from the code, and a developer repeated it on real processes. The chain stopped and lost its tip marker, as in a reboot, and one node restarted on another API port.
All nodes ran, but the chain signed nothing, and `operator address` exited with 1 because the chain was waiting for that node.

## Cause

The [recovery](j10-chain-rollback.md) asks every participant at the URL in the blocks, and only a block can change that URL.

## Fix

A timeout would let the chain sign a second block at a height that only the missing node holds, and a node's polls carry no signature.
So a node that gets 503 from the chain reads a nonce of this start, and posts its height and clock, signed with that nonce. If it is ahead, it adds the chain's next block.

The answer counts only if the published address does not answer. An operator's signed height never decreases, and a skip file from before the start does not skip a node that has signed one.

## Cost

Two routes on the chain. Nodes of 0.3.0 do not use them, and still need the skip file after a move. [Large blocks](moved-node-large-block.md) needed a second fix.
A second process with a node's key and an older store answers for that node, as it would at the published address.

## Tests

In `ChainRecoveryTest`: `recoveryEndsAlthoughANodeHasMoved`, `movedNodeSuppliesTheBlocksThatNoOtherHolds` and `replayedForgedOrLowerAnswerEndsNoWait`.
