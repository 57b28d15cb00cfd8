# A member whose disk hangs keeps its seat

**Status:** fixed.

## How it showed

An independent tester of host faults blocked `fsync` in one member of a quorum of 3. Each freeze started a new epoch with the same members, and a payment
waited 168 s. The node answered `/ready` with 200.

## Cause

A vote needs a sync, but `ProvePresence` did not, so the node cancelled every removal. It would also have accepted a new seat, or a ledger that it could not lead.
Nothing reported a sync before it returned.

## Fix

- A node submits `ProvePresence`, `AcceptSeats` and `Succeed` only after a sync. Redemptions, reveals and evidence do not wait, so a hung disk costs no stake. Under load that needed [a second fix](hung-disk-forfeits-stake.md).
- A write that is pending for 5 s is the problem `disk_stalled`, and makes `/ready` 503.

Halting the process was rejected: a disk that responds again needs no restart, and a process that is blocked in the kernel cannot exit.

## Tests

`HungDiskTest` and `tools/promise-check/test/hung-disk.test.ts`. The invariant `HonestMembersKeepTheirSeats` demanded the bug: it kept the seat of every member
that reaches the chain. It now also requires that the member's syncs take at most a block.

## Cost

One sync before each of those transactions. A member whose syncs take about 3 blocks loses its seats, as a member that is down does.

## Side effects on other tests

The added sync shifts the simulator's random draws, which showed three faults in test set-ups, and none in the product:

- `OperatorJoinTest`, seed 11: the new ledger's first quorum was captured. Its deposits applied, but the wait for them read a history that omits captured ledgers.
- `TakeoverScenariosTest.absentMemberSucceedsOnceEveryCandidateIsConvicted`: the ranking is now durable before the injected crash, so the node crashed at every start.
  The test ends that fault once the conviction is in a block, and keeps its deadline of 8 blocks.
- `LostStateScenariosTest`: the set-up expected an exact fork length, but the operator may extend its fork.
