# The lead can stay on a slow machine

**Status:** fixed for a machine that loses time; open for one with slow cores

## How it shows

The runs of `peak-uneven.json` found it: the largest ledger's machine lost half of its time to other tenants, and kept the lead because its members had fewer cores. In the script, a saturated
operator has two cores and a quarter of its one-core members' speed, and does not yield. With one core it does.

## Cause

A successor's spare capacity must be 1.25 times the leader's cores, and its measured speed counts as 1.5 times the leader's at most.

## Fix for lost time

A leader [compares its stall](../stalling-leader.md) with its members', and counts only the cores that run. `StallingLeaderTest` shows it.

## Why slow cores are not fixed

Speed is timed by the wall clock, and a saturated machine preempts its own executions, so every other machine looks faster to it. The [policy that yielded more readily](../lead-policy.md) raised p99 from 475 ms to 9 s.
A better estimate is speed work that needs measurements on uneven machines. The brief promises nothing about who leads, and the ledger keeps committing at the slow machine's rate.

## Test

`SlowMachineScenariosTest.saturatedLeaderYieldsToAFasterMemberWithFewerCores` is marked as expected to fail.
