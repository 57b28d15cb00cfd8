# The simulator restarted a crashing node without delay

**Status:** fixed. The bug was in the simulator.

## How it showed

The simulator's seed 1647 broke `BoundedWork`: a node sent a peer over 3,000 messages in one block interval.

## Cause

An injected fault ended a lottery's winner before each claim. A report window was at risk, so the fault model allowed no downtime, and the injector restarted the node
at once. It started 160 times in 1.8 s, and each process sent that peer about 19 messages. No message loop existed. The systemd units wait 1 s before a restart.

## Fix

Such a restart takes 100 ms. The fault, the crash loop, the checker and its limit are unchanged.

## Cost

None for the product.

## Test

`RandomSeedsTest.regressionSeedKeepsEveryPromise` fails for seed 1647 without the fix.
