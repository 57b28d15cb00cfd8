# The skip file made a restored chain ignore running nodes without a route

**Status:** fixed.

## How it showed

An independent tester of the operator's tools restored a chain, created `skip-unreachable-nodes`, and started it while its host had no route to the nodes for 5 s.
It signed a second branch, in which a completed withdrawal was missing.

## Cause

[The first fix](skip-file-skips-running-nodes.md) took every failure except a timeout for a stopped node.

## Fix

A file from before the start skips a node only if connecting to it fails with `ECONNREFUSED`.

## Cost

To skip a node without a route, a DNS record or a valid certificate, the administrator must touch the file after the start.
A firewall that rejects with a TCP reset or ICMP port-unreachable still looks like a stopped node.

## Test

`ChainRecoveryTest.skipFileFromBeforeTheStartSkipsNoNodeThatClosesTheConnection` failed before. It closes the connection, because removing a route needs privileges.
