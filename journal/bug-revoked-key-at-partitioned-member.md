# A member that is cut off still accepts a revoked key

**Status:** open. Among honest nodes a partition now shows it only for seconds.

## How it shows

The developer of [the fix for restored members](bug-lagging-members-deny-valid-key.md) tried it in the simulator. A member that had kept its disk, but had
not received a revocation, granted the revoked key for as long as it was cut off. It answers only from its own log, so the key reads nothing that was committed after
the revocation, only what it could have read before.

## What is fixed

A node grants a key only while it has heard a majority of the members within the activity timeout, 7 s by default. After a restart it grants none until it has.

The cost: a node that hears no majority gives valid keys a retryable answer too. A sender still gets a committed outcome from it, with the `payment` credential.

## Why the rest stays open

The key is still granted during that timeout, while a connected member catches up, and by one that hears only a dishonest minority, with which it is a majority.

| option | verdict |
| --- | --- |
| A linearizable read before every answer | Every cached read and every absence would cost a commit, and on a member one of 64 escalation slots. A frozen ledger would serve no key at all. |
| Confirm a revocation only after every member's lease has ended | Its certificate is the confirmation. It would have to wait for every silent member, which halts the ledger, and any wallet could cause that. |
| Grant no key while a certificate is ahead of the log | That is normal for the slowest member under load, so it has the first option's cost. A member that is cut off sees no certificate. |

## Tests

`RevokedKeyTest.partitionedMemberGrantsNoKeyAfterTheActivityTimeout` shows the fix. `partitionedMemberGrantsNoRevokedKey` is marked as expected to fail.
