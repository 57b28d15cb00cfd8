# Lying members and late or diskless ones can together lose a completed payment

**Status:** fixed by echoes, acknowledged locks and [endorsed bases](../member-selected-bases.md). The sections below describe the earlier protocol.

## How it shows

The design notes on [the takeover's base](../takeover-base.md) found it. With 5 members, a dishonest leader commits a payment on the unanimous path and shows
the certificate only to the payer. Two honest members go down. The two dishonest members report the payment's parent as their head.
After `dispute_blocks` the chain resumes the ledger without the payment. A holder of the certificate prevents that by submitting it in time.

## Why no rule of this protocol fixes it

Compare two runs. In the first, members 1 and 2 lie, 3 is honest, and 4 and 5 are late. In the second, 1 to 3 are honest, 3 alone received one more
proposal, and 4 and 5 are dishonest and stay silent for good. The chain and member 3 see the same messages in both. Waiting for 4 and 5 lets a dishonest minority
stall a ledger forever. Resuming from member 3's head lets one liar name an update that nobody has. With the locked path and a member 3 that missed the
update, no report mentions it at all. The same holds with members that lost their disk in place of the late ones, if the liars claim intact disks.

## What was tried

The chain no longer counts convicted members or recovered reports towards the majority that ends a window, which covers liars that leave evidence and
honest nodes that lost their disks. Requiring every member's signature for a commit would close the rest, and let one dead member stop every payment.

## Fix

The two runs differ for a member, which can execute the update, and for witnesses outside the quorum. Member 3 endorses the payment if it is valid, and learns of a lock from the
witnesses. No timeout ends the window.

## Test

`ReportSuppressionTest.paymentSurvivesUnconvictedLiarsAndLateMembers` and `SilentMinorityTest.witnessesRevealALockThatEveryReportOmits`. Random seeds no longer heal their faults during a report window.
