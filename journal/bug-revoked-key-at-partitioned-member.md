# A member that is cut off still accepts a revoked key

**Status:** open.

## How it shows

The developer of [the fix for restored members](bug-lagging-members-deny-valid-key.md) tried it in the simulator. A member that has kept its disk, but has
not received a revocation, grants the revoked key until it catches up. It answers only from its own log, so the key reads nothing that was committed after
the revocation, only what it could have read before.

## Why it stays open

Refusing the key takes a linearizable read before every answer, or leases for which each revocation waits. With either, no member could serve a
committed outcome while its ledger is stalled, which is when senders need it. That was not attempted.

## Test

`RevokedKeyTest.partitionedMemberGrantsNoRevokedKey` is marked as expected to fail.
