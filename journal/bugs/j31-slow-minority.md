# A minority can slow a ledger down and keep its seats

**Status:** open

## How it shows

The protocol's [limits](../../docs/protocol.md#limits) named the first way, and the simulator's coalition found the second.

- Two members of 5 send each vote 7 s late. After 20 blocks they still hold their seats, and each payment waits 7 s.
- The successor of a dead member of 3 ignores the ledger's data, and so seems to be syncing. The ledger pauses for 10 more blocks, through two epochs that commit nothing. Its claim doubles the second one's timeout.

Seed 53001655 showed the first way with honest nodes. One member of 3 takes 10.24 s per sync, and sits in both quorums. The debit, the refusal and the refund each wait for it, so the transfer ends after 31 s.
That takes a long failover timeout: 3.6 s in the seed. With the default, syncs of 9.5 s or more caused a freeze in each of 4 scripted runs, and at 8 s or less two payments completed in time.

## Why it is not fixed

A commit needs the votes of 4 members of 5. With 3, an operator and two members could commit two conflicting updates ([commit rule](../commit-rule.md)), so the slow members cannot be bypassed.
They cannot be removed either, because late votes prove nothing: honest members under load look the same. Each removal is a new draw, which a coalition could use to
[gain a majority](../seats.md). A shorter stall timeout only moves the delay that a minority can choose, and freezes loaded honest ledgers.

A node could give up its seats when its own syncs are slow. That was not built: it is another threshold, and slow storage under all members would then stop a ledger that still commits.

A sole newcomer that is really slow needs the longer timeout, or each redraw would restart its download. A bound by the size of the state [was built and failed](../liveness-seeds.md) for that reason.

## Test

`ThrottlingScenariosTest.minorityThatVotesLateIsReplacedOrBypassed` and `newcomerThatNeverSyncsIsReplacedInSixBlocks`, and `TransferDeadlineTest.refundArrivesInTimeBesideAMemberWithASlowDisk`, are marked as expected to fail.
