# Members of 0.3.0 close the connection on a relayed redemption

**Status:** open

## How it shows

A developer followed up a suspicion on real processes, with one upgraded operator among four of 0.3.0. Its stake was seized, and it could not reach the chain, so it asked the members to
[relay its redemption](bug-redemption-needs-chain-route.md). Each closed the connection 19 times in 25 s, and logged `peer_rejected` with `unknown tag=71`. The stake stayed seized, as it does under 0.3.0.
All 1,825 payments of that time completed, and no leader changed. An operator that leads a second ledger was not tried.

## Why it is not fixed

No message makes a node of 0.3.0 submit another's redemption. The sender cannot spare such peers either: both releases have the same version in the handshake, and 0.3.0 refuses any other.
Sending less often would only delay the redemption through an upgraded member, of which one is enough.

## Test

`RedemptionRelayTest.operatorRedeemsThroughMembersOfThePreviousRelease` is marked as expected to fail. It models the old members by dropping the message.
