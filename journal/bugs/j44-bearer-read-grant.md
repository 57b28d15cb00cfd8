# A copied read grant opens the wallet

**Status:** open

## How it shows

The design of [read authorization](../read-authorization.md) named it. A grant is a signature on a ledger, a node and an expiry. Whoever copies it, from a log, a proxy or a connection without TLS, can read all that its key may read
at that node, for up to 540 blocks. It moves no money, and revoking a view key ends that key's grants.

## Why it is not fixed

A grant that is bound to its call needs a signature check per read, and browsers cannot bind one to the TLS session. Either breaks every program that uses `wallet token` or the documented `Authorization` header. Neither was built.

## Test

`ReadAuthorizationTest.copiedReadGrantOpensNoOtherCall` is marked as expected to fail.
