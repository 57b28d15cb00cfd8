# Members of 0.3.0 relay no redemption

**Status:** fixed. A network has [one peer protocol](../one-peer-protocol.md), so its members cannot run 0.3.0.

## How it shows

A developer followed up a suspicion on real processes, with one upgraded operator among four of 0.3.0. Its stake was seized, and it could not reach the chain, so it asked the members to
[relay its redemption](redemption-needs-chain-route.md). The stake stayed seized, as it does under 0.3.0. Each member also closed the connection 19 times in 25 s, and logged `peer_rejected` with `unknown tag=71`.

## What is fixed

The message [no longer goes to a node of 0.3.0](silence-count-disconnects-old-nodes.md). On a real mixed cluster the rejections fell from 28 to 0, and the stake was redeemed once one member was upgraded.

## Why the rest cannot be fixed

No message makes a node of 0.3.0 submit another's redemption. The operator needs a route to the chain, or one upgraded member.

## Test

`RedemptionRelayTest.operatorRedeemsThroughMembersOfThePreviousRelease` is marked as expected to fail. It models the old members by dropping the message.
