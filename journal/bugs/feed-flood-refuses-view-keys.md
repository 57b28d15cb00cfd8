# A flood of feeds refuses other wallets' new view keys

**Status:** open

## How it shows

A ledger keeps the [feed](../feed.md) of every view key that it has ever had, up to 4,194,304. One wallet can add and revoke that many, since each transfer restores one unpaid result. Every new view key then fails with `ledger_full`.

One of a wallet's first three entries may still start a feed, which the limit on wallets bounds. So a new wallet and a new gateway work, and any wallet can then add that key. An older wallet cannot start one itself.

## Why it is not fixed

Removing a feed that no wallet names would hide its last events from a follower, and a key that is added again would reuse the positions of the history's index.
It would also not suffice: 262,144 wallets can name that many keys at once. An allowance per wallet needs a field in `WalletState`, whose encoding released clients fix, or another table.

## Test

`FeedsTest.floodOfFeedsRefusesNoOtherWalletsViewKey` of the `ledger` module is marked as expected to fail.
