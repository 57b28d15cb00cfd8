# A member that is cut off still accepts a revoked key

**Status:** open.

## How it shows

The developer of [the fix for restored members](lagging-members-deny-valid-key.md) tried it in the simulator. A member that has kept its disk, but has
not received a revocation, grants the revoked key until it catches up. It answers only from its own log, so the key reads nothing that was committed after
the revocation, only what it could have read before.

## Failed attempt

A node granted a key only while it had heard a majority of the members within the activity timeout, 7 s by default. The revoked key was still granted during that timeout, while a connected
member caught up, and by one that heard only a dishonest minority. An independent tester of the clients then showed that the rule refused valid keys:
[on a ledger that commits](members-without-links-refuse-lookups.md), which blocked the recovery of a stolen key, and [on a stalled one](stalled-ledger-hides-completed-payment.md), which hid completed payments.
Both are worse than this bug, so the rule was reverted.

## Why it stays open

| option | verdict |
| --- | --- |
| A linearizable read before every answer | Every cached read and every absence would cost a commit, and on a member one of 64 escalation slots. A frozen ledger would serve no key at all. |
| Confirm a revocation only after every member's lease has ended | Its certificate is the confirmation. It would have to wait for every silent member, which halts the ledger, and any wallet could cause that. |
| Grant no key while a certificate is ahead of the log | That is normal for the slowest member under load, so it has the first option's cost. A member that is cut off sees no certificate. |

## Test

`RevokedKeyTest.partitionedMemberGrantsNoRevokedKey` is marked as expected to fail.

**Independent review.** Not accepted as a limit. A linearizable read before each answer would prevent it, at a cost.
