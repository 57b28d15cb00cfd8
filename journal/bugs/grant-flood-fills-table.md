# A flood of grants refuses other wallets' grants and holds

**Status:** fixed

## How it shows

A ledger has 262,144 rows for [grants and holds](../grants-and-holds.md). 512 funded wallets fill the first half, and 32,768 the second, at 4 each. A grant need not expire, and costs about one fee, for the transfer that restores its unpaid result.
Every creation then fails with `too_many_grants`. Open grants, holds and plain payments keep working.

## Fix

A table has shared rows, and past them each wallet has a few of its own. The number of wallets is already bounded, so the table needs no further limit, and no wallet can use up another's rows.
Here 131,072 rows are shared, and a wallet has 4, or 8 with the holds that predate a recovery. [Feeds](feed-flood-refuses-view-keys.md) have the same rule.

**Cost.** A flood still limits each wallet to 4. The bound on the state grows from 262,144 rows to 8 per funded wallet, each of which costs about one fee. At an estimated 600 bytes per row,
that is 5 kB per wallet, where 16 view keys take about 1 kB. A ledger with 4,194,304 such wallets would need some 20 GB.

| rejected option | reason |
| --- | --- |
| A maximum lifetime | It would end mandates, and the flood could be renewed |
| Rows reserved for holds | Holds of 1 fill them |
| A deposit per row | It changes what a creation costs and what a wallet can spend |

## Test

`GrantTest.floodOfGrantsRefusesNoOtherWalletsHold` of the `ledger` module, which was an expected failure.

A reviewer read this rule, that of the feeds and the void grants' scopes, and found no state outside the snapshot or its hash. Past the shared feeds, a thief of a signing key can use up a wallet's four for good.
