# A member that keeps its prevotes from the leader holds a debit without its credit

**Status:** fixed. A member that gives no honest member its prevote still pauses the ledger, which is [J28](j28-minority-pauses-ledger.md).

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

An exemption in `Atomicity` for such intervals was added and removed again, because it only hid the bug.

## Fix

A member relays the others' prevotes to the leader, but only where a certificate cannot prevent a freeze: once it has frozen, and before an epoch's first certificate,
which shortens the stall timeout from 3 blocks to 1. A frozen leader pushes what it then certifies. Reports follow a freeze by half a tick at least, so the delivery
normally arrives before the chain voids it. The minority is still redrawn.

Members relay and do not count, because only the leader holds the honest members' older prevotes.

## Cost and limits

A few messages per member at a freeze and at an epoch's start. Release 0.3.0 ignores a relayed prevote. A leader that took over after the prevotes were signed may lack some.
`Atomicity` also counts a prevote that only an accomplice received, so random seeds can still show J28 that way.

## Test

`WithheldPrevoteTest`. Its scripts fail without the relay, and `frozenLeaderPushesTheDebitThatItCertifies` also without the push. Seed 1151 passes.
