# A ledger stalls for good if every copy of a freeze's base is lost

**Status:** fixed. The chain's administrator [declares a lower base](../lower-base.md). No rule does so by itself, for the reason below.

## How it shows

A developer's random seeds with a majority of wiped disks showed it. Two of 3 members report updates that the third lacks, and that are therefore
uncommitted. The chain makes them the base. Every node that holds them then loses its disk before another has fetched them. Each later epoch starts from
that base, which nobody can reach, although the third member holds every completed payment.

## Why it needs a declaration

Take a second execution, in which the third member is Byzantine. It prevotes those updates, so they commit on the unanimous path and a wallet gets its receipt. Then it denies
having seen them. If the certificate reaches no other node, the chain receives the same reports, and after the disk losses every node receives the same messages, as in the first execution.
A rule that resumes below the base in the first therefore drops a completed payment in the second. No rule can resume at the base, because only its hash remains.

| Option | Result |
| --- | --- |
| Once every member has reported, leave out of the base what one report omits | Tried in `tools/check_commit_rule.py`, where it remains as two variants that must fail. With 3 or 5 members, one Byzantine member makes it drop a committed update, without any disk loss. |
| Lower the base once its reporters say that they lost their disks | Rejected by the argument above. |
| Keep the window open until every member holds the base | Not built. One member that never confirms would stall every freeze, and a disk loss during that wait leaves the same choice. |
| Remove the unanimous path, so that only a lock enters the base | Not built. With 3 members every member then holds the base, but every payment would take 3 one-way trips instead of 2, and with 5 or 7 a lock can still lack one member. |

## Test

`LoweredBaseTest.ledgerResumesWithEveryPaymentAfterTheLossOfItsUncommittedBase` requires the new base to be the last committed update.

The earlier test had stopped showing this bug, and failed for another reason: its backups already held the base, member 1 fetched it during the freeze, and the next epoch only awaited `declare-lost`.
The new one takes the backups first, also drops that fetch, and checks that the ledger still waits for the base after `declare-lost`.
