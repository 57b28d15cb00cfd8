# A rolling restart without the chain stalls every ledger if the chain's clock was ahead

**Status:** fixed.

## How it showed

An independent tester of the fixes ran the chain with its clock 4 minutes ahead, which its start accepts. The chain then stopped and the nodes restarted one by one.
From the third restart on no ledger had a leader. `3faaf69` stalls too.

## Cause

A restarted node had only its host's clock, which was right, and 4 minutes behind the ledgers' time. Once such members were a majority, they held the others' proposals as too far ahead.
The fix of [the slow clock](restart-with-wrong-clock.md) also barred all of them from leading.

## Fix

- With each block a node stores how far the chain's time is ahead of its host's, if that is at most 5 minutes, and adds it after a restart. It stores no larger difference, since a
  reboot may correct that clock, and no negative one, which a late block would cause.
- A node whose clock is behind its log leads if no other can. This was the first attempt, and alone it changed nothing: the members still refused the inherited updates.

## Test

`SlowClockTest.rollingRestartKeepsTheTimeOfAChainThatWasAhead`.

## Cost

One small row per block. A host whose clock was corrected during the restart is up to 5 minutes ahead until the next block, which at first [stalled its ledgers](corrected-clock-stalls-ledgers.md).

The first version put that row under a key that format 1 uses for something else, so such a node could not start. `MigrationIT` caught it, and the row has its own table.
