# A flood of grants refuses other wallets' grants and holds

**Status:** open

## How it shows

A ledger has 262,144 rows for [grants and holds](../grants-and-holds.md). 512 funded wallets fill the first half, and 32,768 the second, at 4 each. A grant need not expire, and costs about one fee, for the transfer that restores its unpaid result.
Every creation then fails with `too_many_grants`. Open grants, holds and plain payments keep working.

## Why it is not fixed

A maximum lifetime would end mandates, and the flood could be renewed. Rows reserved for holds could be filled with holds of 1. A guaranteed row per wallet allows 4,194,304 rows, whose memory was not measured.
A deposit per row would price the flood, but changes what a creation costs and what a wallet can spend.

## Test

`GrantTest.floodOfGrantsRefusesNoOtherWalletsHold` of the `ledger` module is marked as expected to fail.
