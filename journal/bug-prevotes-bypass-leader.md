# A member that keeps its prevotes from the leader holds a debit without its credit

**Status:** open. It has the cause of [J28](bug-j28-minority-pauses-ledger.md).

## How it shows

The simulator's seed 1151 broke `Atomicity`. One dishonest member of 3 sent its prevotes only to the other members, and its votes only to the leader. A debit thus had
every prevote, and each freeze kept it, but no node had a certificate with which to deliver it. The transfer stayed open for over 3 blocks. It ends once a second stall's
redraw has unseated the member, and nothing is lost. Two members of 5 or 7 can block a certificate likewise.

## Cause

A minority that can block a lock can stall a ledger. Only the leader counts prevotes, so those sent to other members form no certificate.

## Failed attempt

Members also counted prevotes once an update was overdue. Seed 1151 and 2,000 others passed, but
`LivenessScenariosTest.membersThatReleaseOneVotePerBlockStallTheLedgerAndAreRedrawn` failed. The late certificates kept the stall timer from expiring: in 6 of 12 seeds
the slow minority met no freeze in 12 blocks, against 2 blocks in all 12 before. A member that sends no prevote at all would still have stalled the ledger. The change was undone.

An exemption in `Atomicity` for such intervals was added and removed again, because it only hid the bug. Seed 1151 still fails.

## Test

`WithheldPrevoteTest.transferEndsInTimeWhenAPrevoteBypassesTheLeader` is marked as expected to fail.
