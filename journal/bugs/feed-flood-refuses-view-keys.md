# A flood of feeds refuses other wallets' new view keys

**Status:** fixed

## How it shows

A ledger keeps the [feed](../feed.md) of every view key that it has ever had, up to 4,194,304. One wallet can add and revoke that many, since each transfer restores one unpaid result. Every new view key then fails with `ledger_full`.

One of a wallet's first three entries may still start a feed, which the limit on wallets bounds. So a new wallet and a new gateway work, and any wallet can then add that key. An older wallet cannot start one itself.

## Fix

As for [grants](grant-flood-fills-table.md), each wallet has rows of its own past the shared ones: it can start 4 feeds, at any age. `WalletState` keeps its encoding, so the used slots are a set beside the feeds, which is empty until the shared rows are used.
That replaces the exemption of a wallet's first entries.

**Cost.** After a flood, a wallet's fifth new key is rejected for good, also if a thief of its signing key used the four. It can still add any key that has a feed, such as one that a new wallet has started.

Removing a feed that no wallet names was rejected. It would hide its last events from a follower, and a key that is added again would reuse the positions of the history's index.

## Test

`FeedsTest.floodOfFeedsRefusesNoOtherWalletsViewKey` of the `ledger` module, which was an expected failure.
